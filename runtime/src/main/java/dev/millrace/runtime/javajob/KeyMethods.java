package dev.millrace.runtime.javajob;

import dev.millrace.api.Text;
import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.bytecode.RecordEqualsRewriter;
import dev.millrace.runtime.codec.Codec;
import dev.millrace.runtime.codec.ComponentReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls the {@code compareTo}, {@code equals} and {@code hashCode} that the records of a key type
 * declare, and fails the task if they contradict the components of two keys.
 */
final class KeyMethods {
  /** Two different objects of one type, at the same position in two keys. */
  private record Difference(DataType type, Object first, Object second) {}

  private static final int FIRST_LEAD_BYTE_AFTER_SURROGATES = 0xEE;
  private static final int FIRST_SUPPLEMENTARY_LEAD_BYTE = 0xF0;

  private final TaskGuard guard;
  private final Codec codec;
  private final ComponentReader root;
  private final Decoder decoder = new Decoder();
  private final Set<Class<?>> classesWithEquals = new HashSet<>();

  /** A secondary sort groups by components, so their methods count beside those of the key. */
  private final boolean hasSecondarySort;

  KeyMethods(TaskGuard guard, DataType keyType, Codec codec, boolean hasSecondarySort) {
    this.guard = guard;
    this.codec = codec;
    this.root = new ComponentReader(keyType);
    this.hasSecondarySort = hasSecondarySort;
    addClassesWithEquals(keyType);
  }

  /**
   * Returns whether a record in {@code type} has a method to check.
   *
   * @param hasOwnEquals tests the class of a record
   */
  static boolean hasOwnMethod(DataType type, Predicate<Class<?>> hasOwnEquals) {
    return isComparableRecord(type)
        || (type.kind() == DataType.Kind.RECORD && hasOwnEquals.test(type.javaClass()))
        || type.components().stream().anyMatch(child -> hasOwnMethod(child, hasOwnEquals));
  }

  boolean hasOwnEquals() {
    return !classesWithEquals.isEmpty();
  }

  Object decodeKey(byte[] bytes, int start, int end) {
    guard.recordProgress();
    try {
      return codec.decode(decoder.reset(bytes, start, end - start));
    } catch (Throwable thrown) {
      throw failTask("The constructor of a key failed", thrown);
    }
  }

  /**
   * Returns the order in which {@code compareTo} must find two encoded keys. It is that of their
   * bytes, except where UTF-8 and UTF-16 sort texts differently: there the job may use either.
   */
  int compareEncodedKeys(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int index = Arrays.mismatch(left, leftStart, leftEnd, right, rightStart, rightEnd);
    if (index < 0 || leftStart + index == leftEnd || rightStart + index == rightEnd) {
      return (leftEnd - leftStart) - (rightEnd - rightStart);
    }
    int leftByte = left[leftStart + index] & 0xFF;
    int rightByte = right[rightStart + index] & 0xFF;
    if (Math.min(leftByte, rightByte) >= FIRST_LEAD_BYTE_AFTER_SURROGATES
        && (leftByte < FIRST_SUPPLEMENTARY_LEAD_BYTE)
            != (rightByte < FIRST_SUPPLEMENTARY_LEAD_BYTE)) {
      List<Difference> path =
          listDifferences(
              decodeKey(left, leftStart, leftEnd), decodeKey(right, rightStart, rightEnd));
      if (!path.isEmpty()
          && (path.getLast().first() instanceof String || path.getLast().first() instanceof Text)) {
        for (Difference pair : path) {
          int order = isComparableRecord(pair.type()) ? callCompareTo(pair) : 0;
          if (order != 0) {
            return order;
          }
        }
      }
    }
    return leftByte - rightByte;
  }

  /** Checks two keys, of which {@code first} precedes {@code second}. */
  void checkAscending(Object first, Object second) {
    for (Difference pair : selectOutermost(first, second, KeyMethods::isComparableRecord)) {
      int order = callCompareTo(pair);
      if (order >= 0) {
        throw failTask(
            pair,
            order == 0 ? "compareTo treats %s and %s as equal" : "compareTo sorts %s after %s",
            first,
            second);
      }
    }
    checkUnequal(first, second);
  }

  void checkUnequal(Object first, Object second) {
    if (!hasOwnEquals()) {
      return;
    }
    for (Difference pair : selectOutermost(first, second, this::hasEquals)) {
      if (callMethod("equals", () -> pair.first().equals(pair.second()) ? 1 : 0) == 1) {
        throw failTask(pair, "equals treats %s and %s as equal", first, second);
      }
    }
  }

  /** Returns a hash that keys share if each {@code equals} treats them as equal. */
  int computeHash(Object key) {
    return computeHash(root, key);
  }

  /** Like {@link #computeHash(Object)}, for the leading components of a record. */
  int computeGroupHash(Object key, int componentCount) {
    return hashComponents(root, root.listComponents(key).subList(0, componentCount));
  }

  String describeKey(Object key) {
    var batch = new RecordBatch(0, 0);
    int length = codec.encode(key, batch, 0);
    return "key "
        + UserErrors.quoteText(
            new ColumnFormatter(root.getType(), Encoding.KEY)
                .describeColumns(batch.getBytes(), 0, length));
  }

  private int computeHash(ComponentReader reader, @Nullable Object object) {
    if (object != null && hasEquals(reader.getType())) {
      return callMethod("hashCode", object::hashCode);
    }
    if (!reader.isScalar()) {
      return hashComponents(reader, reader.listComponents(object));
    }
    return switch (object) {
      case byte[] bytes -> Arrays.hashCode(bytes);
      case BigDecimal decimal -> decimal.stripTrailingZeros().hashCode();
      case null, default -> Objects.hashCode(object);
    };
  }

  private int hashComponents(ComponentReader reader, List<?> components) {
    int hash = 0;
    for (int index = 0; index < components.size(); index++) {
      hash = 0x9E3779B9 * hash + computeHash(reader.getChild(index), components.get(index));
    }
    return hash;
  }

  /** Returns the outermost records around the keys' first difference that have a method. */
  private List<Difference> selectOutermost(
      Object first, Object second, Predicate<DataType> hasMethod) {
    List<Difference> selected = listDifferences(first, second);
    int maxCount = hasSecondarySort && hasMethod.test(root.getType()) ? 2 : 1;
    selected.removeIf(pair -> !hasMethod.test(pair.type()));
    return selected.subList(0, Math.min(maxCount, selected.size()));
  }

  /** Returns the two keys, and then their components down to the first that differ. */
  private List<Difference> listDifferences(Object first, Object second) {
    List<Difference> path = new ArrayList<>();
    addDifferences(root, first, second, path);
    return path;
  }

  private static void addDifferences(
      ComponentReader reader,
      @Nullable Object first,
      @Nullable Object second,
      List<Difference> path) {
    if (first == null || second == null) {
      return;
    }
    List<?> left = reader.listComponents(first);
    List<?> right = reader.listComponents(second);
    for (int index = 0; path.isEmpty() && index < Math.min(left.size(), right.size()); index++) {
      addDifferences(reader.getChild(index), left.get(index), right.get(index), path);
    }
    if (reader.isScalar()
        ? !isSameScalar(first, second)
        : (!path.isEmpty() || left.size() != right.size())) {
      path.addFirst(new Difference(reader.getType(), first, second));
    }
  }

  private static boolean isSameScalar(Object first, Object second) {
    return first instanceof BigDecimal decimal
        ? decimal.compareTo((BigDecimal) second) == 0
        : Objects.deepEquals(first, second);
  }

  @SuppressWarnings("unchecked") // A Comparable of another type throws ClassCastException.
  private int callCompareTo(Difference pair) {
    return callMethod(
        "compareTo", () -> ((Comparable<Object>) pair.first()).compareTo(pair.second()));
  }

  private int callMethod(String name, IntSupplier userCode) {
    guard.recordProgress();
    try {
      return userCode.getAsInt();
    } catch (Throwable thrown) {
      throw failTask("The " + name + " of a key failed; correct or remove the method", thrown);
    }
  }

  /** Records the failure, because the caller of a lookup may catch it. */
  private TaskFailure failTask(String summary, Throwable thrown) {
    return guard.recordFailure(guard.toFailure(summary, thrown));
  }

  private TaskFailure failTask(Difference pair, String problem, Object first, Object second) {
    return guard.failTask(
        TaskFailure.Kind.INVALID_JOB,
        pair.type().javaClass().getName()
            + "."
            + problem.formatted(describeKey(first), describeKey(second))
            + ", but keys are grouped and sorted by their components. Normalize the components in"
            + " the constructor, emit a negated number for descending order, or remove the method");
  }

  private void addClassesWithEquals(DataType type) {
    if (type.kind() == DataType.Kind.RECORD
        && RecordEqualsRewriter.hasOwnEquals(type.javaClass())) {
      classesWithEquals.add(type.javaClass());
    }
    type.components().forEach(this::addClassesWithEquals);
  }

  private boolean hasEquals(DataType type) {
    return classesWithEquals.contains(type.javaClass());
  }

  private static boolean isComparableRecord(DataType type) {
    return type.kind() == DataType.Kind.RECORD
        && Comparable.class.isAssignableFrom(type.javaClass());
  }
}
