package dev.millrace.engine.codec;

import dev.millrace.api.Text;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the objects of one type into their components, and derives objects that differ in one
 * scalar as a lenient comparison would ignore it: in letter case, padding, precision or sign.
 */
public final class KeyVariants {
  private static final Pattern COMBINING_MARKS = Pattern.compile("\\p{M}+");

  private final DataType type;
  private final List<KeyVariants> children;
  private final List<MethodHandle> getters;
  private final @Nullable MethodHandle constructor;

  public KeyVariants(DataType type) {
    this.type = type;
    children = type.components().stream().map(KeyVariants::new).toList();
    boolean isRecord = type.kind() == DataType.Kind.RECORD;
    getters =
        IntStream.range(0, isRecord ? children.size() : 0)
            .mapToObj(index -> RecordHandles.findGetter(type, index))
            .map(getter -> getter.asType(getter.type().generic()))
            .toList();
    MethodHandle canonical = isRecord ? RecordHandles.findConstructor(type) : null;
    constructor =
        canonical == null
            ? null
            : canonical
                .asType(canonical.type().generic())
                .asSpreader(Object[].class, children.size());
  }

  public DataType getType() {
    return type;
  }

  /** Returns the instance for the component or element at {@code index}. */
  public KeyVariants getChild(int index) {
    return children.get(constructor == null ? 0 : index);
  }

  /** Returns a record's components, or the elements of a List or an Optional; none for a scalar. */
  public List<?> listComponents(@Nullable Object object) {
    if (constructor == null) {
      return object instanceof Optional<?> optional
          ? optional.stream().toList()
          : object instanceof List<?> list ? list : List.of();
    }
    var components = new Object[getters.size()];
    try {
      for (int index = 0; index < components.length; index++) {
        components[index] = (Object) getters.get(index).invokeExact(object);
      }
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new LinkageError("cannot read " + type.javaClass(), checked);
    }
    return Arrays.asList(components);
  }

  /**
   * Passes on the variants of {@code object} that the records' constructors accept. A constructor
   * may normalize one to the original.
   *
   * @param componentCount the number of leading components to vary
   */
  public void visitVariants(Object object, int componentCount, Consumer<Object> visitor) {
    if (type.components().isEmpty()) {
      visitScalarVariants(object, visitor);
      return;
    }
    List<?> components = listComponents(object);
    for (int index = 0; index < Math.min(componentCount, components.size()); index++) {
      int variedIndex = index;
      Object component = components.get(index);
      if (component != null) {
        getChild(index)
            .visitVariants(
                component,
                Integer.MAX_VALUE,
                variant -> {
                  List<Object> varied = new ArrayList<>(components);
                  varied.set(variedIndex, variant);
                  createObject(varied).ifPresent(visitor);
                });
      }
    }
    if (constructor == null && !components.isEmpty()) {
      createObject(components.subList(1, components.size())).ifPresent(visitor);
      createObject(components.reversed()).ifPresent(visitor);
    } else if (components.size() > 1 && componentCount > 1) {
      visitSwappedComponents(components, visitor);
    }
  }

  /** A comparison may treat the first two components as an unordered pair. */
  private void visitSwappedComponents(List<?> components, Consumer<Object> visitor) {
    if (getChild(0).type.getSignature().equals(getChild(1).type.getSignature())) {
      List<@Nullable Object> swapped = new ArrayList<>(components);
      swapped.add(0, swapped.remove(1));
      createObject(swapped).ifPresent(visitor);
    }
  }

  private Optional<Object> createObject(List<?> components) {
    if (constructor == null) {
      return Optional.of(
          type.kind() == DataType.Kind.LIST ? components : components.stream().findFirst());
    }
    try {
      return Optional.of((Object) constructor.invokeExact(components.toArray()));
    } catch (VirtualMachineError error) {
      throw error;
    } catch (Throwable _) {
      return Optional.empty(); // The job cannot emit a key that its constructor rejects.
    }
  }

  @SuppressWarnings("EnumOrdinal") // Keys are encoded by it.
  private static void visitScalarVariants(Object scalar, Consumer<Object> visitor) {
    switch (scalar) {
      case String text -> visitTextVariants(text, visitor::accept);
      case Text text ->
          visitTextVariants(text.toString(), variant -> visitor.accept(Text.of(variant)));
      case byte[] bytes -> visitor.accept(Arrays.copyOf(bytes, Math.max(0, bytes.length - 1)));
      case Boolean value -> visitor.accept(!value);
      case Integer value -> List.of(value - 1, Math.abs(value)).forEach(visitor);
      case Long value -> List.of(value - 1, Math.abs(value)).forEach(visitor);
      case Float value -> visitor.accept(Math.nextDown(value));
      case Double value -> visitor.accept(Math.nextDown(value));
      case BigDecimal value -> {
        visitor.accept(value.subtract(value.ulp().min(BigDecimal.ONE)));
        visitor.accept(value.setScale(Math.min(value.scale(), 0), RoundingMode.DOWN));
      }
      case LocalDate date when date.isAfter(LocalDate.MIN) -> visitor.accept(date.minusDays(1));
      case Instant time when time.isAfter(Instant.MIN) -> {
        // A finer step than the data's own would reject an exact comparison of milliseconds.
        int step = 1_000_000_000;
        while (time.get(ChronoField.NANO_OF_SECOND) % step != 0) {
          step /= 1000;
        }
        visitor.accept(time.minusNanos(step));
      }
      case Enum<?> constant when constant.ordinal() > 0 ->
          visitor.accept(constant.getDeclaringClass().getEnumConstants()[constant.ordinal() - 1]);
      default -> {}
    }
  }

  private static void visitTextVariants(String text, Consumer<String> visitor) {
    if (text.isEmpty()) {
      return;
    }
    visitor.accept(text.toLowerCase(Locale.ROOT));
    visitor.accept(text.substring(text.offsetByCodePoints(0, 1)));
    visitor.accept(text.substring(0, text.offsetByCodePoints(text.length(), -1)));
    var seenCharacters = new BitSet();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < 128
          && !Character.isLetterOrDigit(character)
          && !seenCharacters.get(character)) {
        seenCharacters.set(character);
        visitor.accept(text.substring(0, index) + text.substring(index + 1));
      }
    }
    if (text.chars().anyMatch(character -> character >= 128)) {
      String decomposed = Normalizer.normalize(text, Normalizer.Form.NFD);
      visitor.accept(decomposed);
      visitor.accept(text.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT)); // Expands a sharp s.
      visitor.accept(COMBINING_MARKS.matcher(decomposed).replaceAll(""));
    }
  }
}
