package dev.millrace.engine.javajob;

import dev.millrace.api.Text;
import dev.millrace.engine.bytecode.RecordEqualsRewriter;
import dev.millrace.engine.codec.Codec;
import dev.millrace.engine.codec.ColumnFormatter;
import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.Decoder;
import dev.millrace.engine.codec.Encoding;
import dev.millrace.engine.codec.KeyVariants;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.TaskFailure;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fails a job if a key record's own {@code compareTo} or {@code equals} contradicts the engine,
 * which groups and sorts keys by their components.
 *
 * <p>Comparing adjacent keys is exact for {@code compareTo} within a partition. Keys that are equal
 * only for the job need not be adjacent or in one partition, so each key is also compared with its
 * {@link KeyVariants}.
 */
final class KeyMethodCheck {
  /** Two different objects of one type, at the same position in two keys. */
  private record Difference(DataType type, Object first, Object second) {}

  private final TaskGuard guard;
  private final Codec codec;
  private final KeyVariants variants;
  private final Decoder decoder = new Decoder();
  private final List<Class<?>> classesWithEquals = new ArrayList<>();
  private final List<Difference> differences = new ArrayList<>();
  private int variedComponentCount = Integer.MAX_VALUE;
  private @Nullable Object previousKey;

  private KeyMethodCheck(TaskGuard guard, DataType keyType, Codec codec) {
    this.guard = guard;
    this.codec = codec;
    this.variants = new KeyVariants(keyType);
    addClassesWithEquals(keyType);
  }

  /** Returns null if no record in {@code keyType} has a method to check. */
  static @Nullable KeyMethodCheck createIfNeeded(TaskGuard guard, DataType keyType, Codec codec) {
    return hasOwnMethod(keyType) ? new KeyMethodCheck(guard, keyType, codec) : null;
  }

  /** Returns the check of a reducer's keys, or null. */
  static @Nullable KeyMethodCheck createForPartition(TaskGuard guard, JobCode code) {
    DataType keyType = code.jobClass.keyType();
    KeyMethodCheck check = createIfNeeded(guard, keyType, code.keyCodec);
    if (check != null && !hasEqualsWithoutOrder(keyType)) {
      check.variedComponentCount =
          guard.context.getPartitionCount() == 1 ? 0 : countGroupComponents(code.jobClass);
    }
    return check;
  }

  /** Checks the next key of a partition, in the engine's order. */
  void checkNextKey(byte[] bytes, int offset, int length) {
    Object key = checkEncodedKey(bytes, offset, length);
    if (previousKey != null) {
      comparePair(previousKey, key, true);
    }
    previousKey = key;
  }

  /** Compares a key with its variants, and returns it. */
  Object checkEncodedKey(byte[] bytes, int offset, int length) {
    Object key;
    try {
      key = codec.decode(decoder.reset(bytes, offset, length));
    } catch (Throwable thrown) {
      throw guard.toFailure("The constructor of a key failed", thrown);
    }
    if (variedComponentCount > 0) {
      variants.visitVariants(key, variedComponentCount, other -> comparePair(key, other, false));
    }
    return key;
  }

  /**
   * Applies the outermost {@code equals} and {@code compareTo} around the keys' first difference.
   *
   * @param isAscending whether the keys are adjacent; otherwise {@code second} is a variant
   */
  private void comparePair(Object first, Object second, boolean isAscending) {
    differences.clear();
    if (!addDifferences(variants, first, second)) {
      return;
    }
    boolean hasAppliedEquals = false;
    for (Difference pair : differences.reversed()) {
      if (!hasAppliedEquals && classesWithEquals.contains(pair.type().javaClass())) {
        hasAppliedEquals = true;
        if (callPredicate(() -> pair.first().equals(pair.second()))) {
          throw failTask(pair, "equals treats %s and %s as equal", first, second, isAscending);
        }
      }
      if (isComparableRecord(pair.type())) {
        if (callPredicate(() -> compareObjects(pair) == 0)) {
          throw failTask(pair, "compareTo treats %s and %s as equal", first, second, isAscending);
        }
        if (isAscending
            && callPredicate(() -> compareObjects(pair) > 0)
            && !hasOtherOrderInUtf16(differences.getFirst())) {
          throw failTask(pair, "compareTo sorts %s after %s", first, second, true);
        }
        return;
      }
    }
  }

  /** Adds the first scalars that differ, then the objects that hold them; returns false if none. */
  private boolean addDifferences(
      KeyVariants node, @Nullable Object first, @Nullable Object second) {
    if (first == null || second == null) {
      return false;
    }
    boolean differs;
    if (node.getType().components().isEmpty()) {
      differs = node.getType().kind() != DataType.Kind.RECORD && !isSameScalar(first, second);
    } else {
      List<?> left = node.listComponents(first);
      List<?> right = node.listComponents(second);
      differs = false;
      for (int index = 0; !differs && index < Math.min(left.size(), right.size()); index++) {
        differs = addDifferences(node.getChild(index), left.get(index), right.get(index));
      }
      differs |= left.size() != right.size();
    }
    return differs && differences.add(new Difference(node.getType(), first, second));
  }

  private static boolean isSameScalar(Object first, Object second) {
    return first instanceof BigDecimal decimal
        ? decimal.compareTo((BigDecimal) second) == 0
        : Objects.deepEquals(first, second);
  }

  /** {@code String.compareTo} puts a surrogate pair before U+E000 to U+FFFF, and UTF-8 after. */
  private static boolean hasOtherOrderInUtf16(Difference scalars) {
    return (scalars.first() instanceof String || scalars.first() instanceof Text)
        && scalars.first().toString().compareTo(scalars.second().toString()) > 0;
  }

  @SuppressWarnings("unchecked") // A Comparable of another type throws ClassCastException.
  private static int compareObjects(Difference pair) {
    return ((Comparable<Object>) pair.first()).compareTo(pair.second());
  }

  /** A method that throws for two keys says nothing about them. */
  private boolean callPredicate(BooleanSupplier userCode) {
    try {
      return userCode.getAsBoolean();
    } catch (Throwable thrown) {
      guard.throwIfEngineFault(thrown);
      return false;
    }
  }

  private TaskFailure failTask(
      Difference pair, String problem, Object first, Object second, boolean isSecondEmitted) {
    return guard.failTask(
        TaskFailure.Kind.INVALID_JOB,
        pair.type().javaClass().getName()
            + "."
            + problem.formatted(
                "key " + describeKey(first),
                (isSecondEmitted ? "key " : "the possible key ") + describeKey(second))
            + ", but keys are grouped and sorted by their components. Normalize the components in"
            + " the constructor, emit a negated number for descending order, or remove the method");
  }

  private String describeKey(Object key) {
    var batch = new RecordBatch(0, 0);
    int length = codec.encode(key, batch, 0);
    return UserErrors.quoteText(
        new ColumnFormatter(variants.getType(), Encoding.KEY)
            .describeColumns(batch.getBytes(), 0, length));
  }

  private void addClassesWithEquals(DataType type) {
    if (hasOwnEquals(type)) {
      classesWithEquals.add(type.javaClass());
    }
    type.components().forEach(this::addClassesWithEquals);
  }

  /** Keys that differ only in later components share a partition. */
  private static int countGroupComponents(JobClass job) {
    List<DataType> components = job.keyType().components();
    if (!job.hasSecondarySort()) {
      return Integer.MAX_VALUE;
    }
    int componentCount = 0;
    for (int columnCount = 0; columnCount < job.groupColumnCount(); componentCount++) {
      columnCount += components.get(componentCount).getColumns().size();
    }
    return componentCount;
  }

  private static boolean hasOwnMethod(DataType type) {
    return isComparableRecord(type)
        || hasOwnEquals(type)
        || type.components().stream().anyMatch(KeyMethodCheck::hasOwnMethod);
  }

  private static boolean hasEqualsWithoutOrder(DataType type) {
    return !isComparableRecord(type)
        && (hasOwnEquals(type)
            || type.components().stream().anyMatch(KeyMethodCheck::hasEqualsWithoutOrder));
  }

  private static boolean isComparableRecord(DataType type) {
    return type.kind() == DataType.Kind.RECORD
        && Comparable.class.isAssignableFrom(type.javaClass());
  }

  private static boolean hasOwnEquals(DataType type) {
    return type.kind() == DataType.Kind.RECORD
        && RecordEqualsRewriter.hasOwnEquals(type.javaClass());
  }
}
