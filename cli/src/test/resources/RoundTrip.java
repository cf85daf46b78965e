import dev.millrace.api.*;
import java.lang.reflect.*;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.*;
import java.util.*;
import java.util.function.Consumer;

/**
 * The jobs of RoundTripTest. An input line has a seed, and the numbers of plain and random rows.
 */
public class RoundTrip {
  enum Kind {
    CLICK,
    NULL
  }

  record Place(String city, Optional<Integer> zip) {}

  record AllTypes(
      String name,
      Optional<String> note,
      @Column("@timestamp") Instant time,
      LocalDate day,
      int count,
      Optional<Long> total,
      double ratio,
      Optional<Float> share,
      BigDecimal price,
      boolean billed,
      Optional<Kind> kind,
      byte[] digest,
      List<Optional<String>> tags,
      Optional<Place> place,
      List<Place> stops) {}

  record TwoTexts(Optional<String> a, @Column("b; c, d") Optional<String> b) {}

  record OneOptionalText(Optional<String> a) {}

  record OneText(String a) {}

  record OneNumber(Optional<Double> a) {}

  static class WriteAllTypes extends Write<AllTypes> {}

  static class WriteTwoTexts extends Write<TwoTexts> {}

  static class WriteOneOptionalText extends Write<OneOptionalText> {}

  static class WriteOneText extends Write<OneText> {}

  static class WriteOneNumber extends Write<OneNumber> {}

  static class ReadAllTypes extends Read<AllTypes> {}

  static class ReadTwoTexts extends Read<TwoTexts> {}

  static class ReadOneOptionalText extends Read<OneOptionalText> {}

  static class ReadOneText extends Read<OneText> {}

  static class ReadOneNumber extends Read<OneNumber> {}

  abstract static class Write<T> implements Mapper<Line, Void, T> {
    @SuppressWarnings("unchecked")
    public void map(Line line, Emitter<Void, T> output) throws Exception {
      String shape = getClass().getSimpleName().substring("Write".length());
      generateRows(line, shape, row -> output.emit(null, (T) row));
    }
  }

  abstract static class Read<T> implements Mapper<T, String, Void> {
    public void map(T row, Emitter<String, Void> output) {
      output.emit(describeValue(row), null);
    }
  }

  /** Writes what Read must, without a file in between. */
  static class Describe implements MapOnlyJob<String, Void> {
    String shape;

    public void setUp(JobContext context) {
      shape = context.getParameter("shape");
    }

    public void map(Line line, Emitter<String, Void> output) throws Exception {
      generateRows(line, shape, row -> output.emit(describeValue(row), null));
    }
  }

  static void generateRows(Line line, String shape, Consumer<Object> rows) throws Exception {
    var random = new Random(line.getField(0).parseLong());
    int plainRowCount = line.getField(1).parseInt();
    List<String> fragments =
        List.of(
            "a",
            "a",
            "a",
            "b; c, d",
            "\"",
            "\"",
            "\\",
            ",",
            ";",
            "|",
            " ",
            "\r",
            "#",
            "#Fields: x",
            "sep=",
            "{",
            "NULL",
            "\\N",
            "\\\\,",
            "1.0",
            "é",
            "😀",
            "\uFEFF",
            "\u001A",
            "'",
            "\t",
            "\n",
            "\r\n");
    for (int index = 0; index < plainRowCount + line.getField(2).parseInt(); index++) {
      rows.accept(
          generateValue(
              Class.forName("RoundTrip$" + shape),
              random,
              index < plainRowCount ? List.of() : fragments));
    }
  }

  /** Without fragments, text is long and needs no quotes. */
  static Object generateValue(Type type, Random random, List<String> fragments) throws Exception {
    if (type instanceof ParameterizedType generic) {
      Type elementType = generic.getActualTypeArguments()[0];
      if (generic.getRawType() == Optional.class) {
        return !fragments.isEmpty() && random.nextInt(3) == 0
            ? Optional.empty()
            : Optional.of(generateValue(elementType, random, fragments));
      }
      List<Object> elements = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        elements.add(generateValue(elementType, random, fragments));
      }
      return elements;
    }
    Class<?> javaClass = (Class<?>) type;
    if (javaClass.isRecord()) {
      List<Object> components = new ArrayList<>();
      for (RecordComponent component : javaClass.getRecordComponents()) {
        components.add(generateValue(component.getGenericType(), random, fragments));
      }
      return javaClass.getDeclaredConstructors()[0].newInstance(components.toArray());
    }
    double[] doubles = {
      Double.NaN,
      Double.NEGATIVE_INFINITY,
      -0.0,
      1.125,
      random.nextGaussian(),
      Double.longBitsToDouble(random.nextLong())
    };
    return switch (javaClass.getSimpleName()) {
      case "String" ->
          fragments.isEmpty()
              ? "x".repeat(200)
              : String.join(
                  "",
                  random
                      .ints(random.nextInt(4), 0, fragments.size())
                      .mapToObj(fragments::get)
                      .toList());
      case "int", "Integer" -> random.nextInt();
      case "Long" -> random.nextLong() >> random.nextInt(64);
      case "double", "Double" -> doubles[random.nextInt(doubles.length)];
      case "Float" -> (float) doubles[random.nextInt(doubles.length)];
      case "BigDecimal" -> BigDecimal.valueOf(random.nextInt(), random.nextInt(-2, 19));
      case "boolean" -> random.nextBoolean();
      case "Instant" -> Instant.ofEpochSecond(random.nextInt(), 1000L * random.nextInt(1_000_000));
      case "LocalDate" -> LocalDate.ofEpochDay(random.nextInt(-700_000, 2_900_000));
      case "Kind" -> Kind.values()[random.nextInt(2)];
      case "byte[]" -> {
        byte[] bytes = new byte[random.nextInt(4)];
        random.nextBytes(bytes);
        yield bytes;
      }
      default -> throw new AssertionError(type);
    };
  }

  static String describeValue(Object value) {
    return switch (value) {
      case String text -> describeValue(text.getBytes(StandardCharsets.UTF_8));
      case byte[] bytes -> "x" + HexFormat.of().formatHex(bytes);
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      case Optional<?> optional -> optional.map(RoundTrip::describeValue).orElse("null");
      case List<?> list -> list.stream().map(RoundTrip::describeValue).toList().toString();
      case Record record ->
          describeValue(
              Arrays.stream(record.getClass().getRecordComponents())
                  .map(
                      component -> {
                        try {
                          return component.getAccessor().invoke(record);
                        } catch (ReflectiveOperationException e) {
                          throw new AssertionError(e);
                        }
                      })
                  .toList());
      default -> value.toString();
    };
  }
}
