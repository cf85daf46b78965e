package dev.millrace.runtime.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The record types of one random job, with values for them and their meaning in plain Java. */
record RandomSchema(int seed, List<String> keyTypes, List<Column> valueColumns) {
  /** A value's component. {@code annotation} is empty in a job without aggregates. */
  record Column(String annotation, String type) {}

  private static final List<String> KEY_TYPES =
      List.of(
          "Text",
          "String",
          "long",
          "int",
          "boolean",
          "LocalDate",
          "Instant",
          "Optional<String>",
          "Optional<Text>",
          "Optional<Long>");
  private static final List<String> SUM_TYPES = List.of("long", "int", "BigDecimal", "BigDecimal");
  private static final List<String> EXTREME_TYPES =
      List.of(
          "long", "int", "double", "boolean", "BigDecimal", "BigDecimal", "Instant", "LocalDate");

  private static final String REDUCE_METHOD =
      "public void reduce(Key k, Iterable<Value> values, Output o) { for (Value v : values) o.write(v); }";

  /** Bytes with escapes, Latin-1, and UTF-16 whose bytes look like ASCII. */
  private static final List<String> RARE_CHARACTERS =
      List.of("\0", "\1", "\2", "\u007f", "é", "ÿ", "慡", "😀");

  static RandomSchema generateSchema(int seed) {
    var random = new Random(1000L * seed + 7);
    List<String> keyTypes = new ArrayList<>();
    for (int count = 1 + seed % 5; count > 0; count--) {
      keyTypes.add(selectElement(random, KEY_TYPES));
    }
    List<Column> columns = new ArrayList<>();
    for (int count = 1 + random.nextInt(7); count > 0; count--) {
      String annotation = selectElement(random, List.of("@Sum", "@Sum", "@Min", "@Max"));
      String type = selectElement(random, annotation.equals("@Sum") ? SUM_TYPES : EXTREME_TYPES);
      columns.add(new Column(seed % 6 == 5 ? "" : annotation, type));
    }
    if (seed % 12 == 4) {
      columns.add(new Column("@Max", "String")); // It has no lanes.
    }
    return new RandomSchema(seed, keyTypes, columns);
  }

  boolean hasAggregates() {
    return !valueColumns.getFirst().annotation().isEmpty();
  }

  /** Returns the source of the class {@code Job<seed>}. */
  String generateSource() {
    return """
        import dev.millrace.api.*;
        import java.math.*;
        import java.time.*;
        import java.util.*;
        public class Job%1$d extends %2$s<Job%1$d.Key, Job%1$d.Value> %3$s {
          %4$s
          public Job%1$d() { super(%1$d, Key.class, Value.class); }
          %5$s
        }
        """
        .formatted(
            seed,
            RandomSchemaTest.RandomMapper.class.getCanonicalName(),
            hasAggregates() ? "" : "implements Reducer<Job%1$d.Key, Job%1$d.Value>".formatted(seed),
            declareRecords(),
            hasAggregates() ? "" : REDUCE_METHOD);
  }

  /** Returns the source of {@code Pipeline<seed>}, whose second stage repeats the first's rows. */
  String generatePipelineSource() {
    List<String> types = listColumnTypes();
    return """
        import dev.millrace.api.*;
        import java.math.*;
        import java.time.*;
        import java.util.*;
        public class Pipeline%1$d implements Pipeline {
          %2$s
          public record Row(%3$s) {}
          public static class First implements Mapper<Row, Key, Value> %4$s {
            public void map(Row row, Emitter<Key, Value> o) { o.emit(new Key(%5$s), new Value(%6$s)); }
            %7$s
          }
          public static class Second implements Mapper<KeyValue<Key, Value>, Key, Value> %4$s {
            public void map(KeyValue<Key, Value> row, Emitter<Key, Value> o) { o.emit(row.key(), row.value()); }
            %7$s
          }
          public void define(Graph graph) {
            Stage first = graph.addStage("first", First.class, graph.getInput()).setReducerCount(3);
            graph.addStage("second", Second.class, first).setReducerCount(1).publish();
          }
        }
        """
        .formatted(
            seed,
            declareRecords(),
            joinColumns(0, types.size(), index -> types.get(index) + " c" + index),
            hasAggregates() ? "" : ", Reducer<Key, Value>",
            joinColumns(0, keyTypes.size(), index -> "row.c" + index + "()"),
            joinColumns(keyTypes.size(), types.size(), index -> "row.c" + index + "()"),
            hasAggregates() ? "" : REDUCE_METHOD);
  }

  /** Lists the types of the key's components, and then those of the value's. */
  List<String> listColumnTypes() {
    return Stream.concat(keyTypes.stream(), valueColumns.stream().map(Column::type)).toList();
  }

  /** Returns the components of a key and a value. Only maps 0 and 1 together have sums that fit. */
  List<Object> generateRow(int mapIndex, int row) {
    var sharedRandom = new Random((row + 1_000_000L * seed) * 0x9E3779B97F4A7C15L);
    var random = new Random(sharedRandom.nextLong() + mapIndex * 0xC2B2AE3D27D4EB4FL);
    List<Object> components = new ArrayList<>(generateKey(sharedRandom, row));
    components.addAll(generateValue(random, sharedRandom, 2 * mapIndex - 1));
    return components;
  }

  /** Returns the output for {@code inputRows}, by a plain loop around a {@link TreeMap}. */
  List<String> computeExpectedRows(List<List<Object>> inputRows) {
    Map<List<Object>, List<List<Object>>> groups = new TreeMap<>(RandomSchema::compareKeys);
    for (List<Object> row : inputRows) {
      groups
          .computeIfAbsent(row.subList(0, keyTypes.size()), _ -> new ArrayList<>())
          .add(row.subList(keyTypes.size(), row.size()));
    }
    List<String> rows = new ArrayList<>();
    groups.forEach(
        (key, values) -> {
          for (List<Object> value :
              hasAggregates()
                  ? List.of(values.stream().reduce(this::foldValues).orElseThrow())
                  : values) {
            rows.add(formatObject(List.of(key, value)));
          }
        });
    return rows;
  }

  private String declareRecords() {
    return "public record Key(%s) {} public record Value(%s) {}"
        .formatted(
            joinColumns(0, keyTypes.size(), index -> keyTypes.get(index) + " k" + index),
            joinColumns(
                0,
                valueColumns.size(),
                index ->
                    "%s %s v%d"
                        .formatted(
                            valueColumns.get(index).annotation(),
                            valueColumns.get(index).type(),
                            index)));
  }

  private static String joinColumns(int start, int end, IntFunction<String> formatter) {
    return String.join(", ", IntStream.range(start, end).mapToObj(formatter).toList());
  }

  /** Returns one of few or of many keys. Those of later rows are longer. */
  private List<Object> generateKey(Random rowRandom, int row) {
    int keyNumber = rowRandom.nextInt(seed % 4 == 0 ? 8 : 1 + row);
    var random = new Random(keyNumber * 0x9E3779B97F4A7C15L);
    return keyTypes.stream().map(type -> generateObject(random, type, keyNumber / 40)).toList();
  }

  /** Returns a value. With opposite {@code sign}s, sums of integers overflow and then cancel. */
  private List<Object> generateValue(Random random, Random sharedRandom, int sign) {
    List<Object> value = new ArrayList<>();
    for (Column column : valueColumns) {
      value.add(
          switch (column.annotation() + column.type()) {
            case "@Sumlong" -> sign * generateLong(sharedRandom) + random.nextInt(100);
            case "@Sumint" -> sign * (int) generateLong(sharedRandom) + random.nextInt(100);
            default -> generateObject(random, column.type(), 20);
          });
    }
    return value;
  }

  private List<Object> foldValues(List<Object> left, List<Object> right) {
    List<Object> result = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      result.add(foldColumn(valueColumns.get(index), left.get(index), right.get(index)));
    }
    return result;
  }

  private static int compareKeys(List<Object> left, List<Object> right) {
    int order = 0;
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareObjects(left.get(index), right.get(index));
    }
    return order;
  }

  static String formatObject(Object object) {
    return switch (object) {
      case List<?> list ->
          String.join("\t", list.stream().map(RandomSchema::formatObject).toList());
      case Optional<?> optional -> optional.map(RandomSchema::formatObject).orElse("");
      case BigDecimal decimal -> decimal.toPlainString();
      default -> object.toString();
    };
  }

  private static Object foldColumn(Column column, Object left, Object right) {
    if (column.annotation().equals("@Sum")) {
      return switch (left) {
        case Long number -> number + (Long) right;
        case Integer number -> number + (Integer) right;
        default -> ((BigDecimal) left).add((BigDecimal) right);
      };
    }
    int order = compareObjects(left, right) * (column.annotation().equals("@Max") ? 1 : -1);
    if (order == 0 && left instanceof BigDecimal decimal) {
      order = decimal.scale() - ((BigDecimal) right).scale();
    }
    return order >= 0 ? left : right;
  }

  @SuppressWarnings("unchecked") // Both objects belong to one column.
  private static int compareObjects(Object left, Object right) {
    if (left instanceof Optional<?> first && right instanceof Optional<?> second) {
      return first.isPresent() && second.isPresent()
          ? compareObjects(first.get(), second.get())
          : Boolean.compare(first.isPresent(), second.isPresent());
    }
    return left instanceof String || left instanceof Text
        ? Arrays.compareUnsigned(left.toString().getBytes(UTF_8), right.toString().getBytes(UTF_8))
        : ((Comparable<Object>) left).compareTo(right);
  }

  private Object generateObject(Random random, String type, int maxLength) {
    if (type.startsWith("Optional<")) {
      return random.nextInt(4) == 0
          ? Optional.empty()
          : Optional.of(generateObject(random, type.substring(9, type.length() - 1), maxLength));
    }
    return switch (type) {
      case "Text" -> Text.of(generateString(random, maxLength));
      case "String" -> generateString(random, maxLength);
      case "long", "Long" -> random.nextLong() >> random.nextInt(64);
      case "int" -> random.nextInt() >> random.nextInt(32);
      case "boolean" -> random.nextBoolean();
      case "double" -> selectElement(random, List.of(0.0, -0.0, Double.NaN, random.nextGaussian()));
      case "LocalDate" -> LocalDate.ofEpochDay(random.nextInt() >> random.nextInt(6, 32));
      case "Instant" ->
          Instant.ofEpochSecond(
              random.nextLong() >> random.nextInt(10, 64),
              random.nextInt(1_000_000_000) >> random.nextInt(32));
      default -> generateDecimal(random);
    };
  }

  private BigDecimal generateDecimal(Random random) {
    return switch (seed % 7) {
      case 0 -> BigDecimal.valueOf(random.nextInt(-10, 70_000), 6);
      case 1 -> BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), seed % 20);
      case 2 -> BigDecimal.valueOf(random.nextInt(-2, 3)).setScale(random.nextInt(22));
      case 3 -> BigDecimal.valueOf(generateLong(random), random.nextInt(-3, 25));
      case 4 -> BigDecimal.valueOf(Long.MIN_VALUE + random.nextInt(-1, 2), random.nextInt(2));
      // Lanes hold 120 bits.
      case 5 -> generateWideDecimal(random, 119, 18);
      default ->
          generateWideDecimal(
              random, random.nextInt(random.nextInt(500) == 0 ? 200 : 120), random.nextInt(3));
    };
  }

  private static BigDecimal generateWideDecimal(Random random, int bitCount, int scale) {
    var magnitude = new BigInteger(bitCount, random);
    return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.not(), scale);
  }

  private static long generateLong(Random random) {
    return random.nextLong() >> (random.nextBoolean() ? 1 : random.nextInt(1, 64));
  }

  /** Returns a string that shares a long prefix with others. */
  private static String generateString(Random random, int maxLength) {
    var text = new StringBuilder("x".repeat(random.nextInt(maxLength + 1)));
    for (int count = random.nextInt(4); count > 0; count--) {
      text.append(random.nextInt(4) == 0 ? selectElement(random, RARE_CHARACTERS) : "" + count);
    }
    // An output row cannot start with NUL.
    return text.toString().replaceFirst("^\0+", "");
  }

  private static <T> T selectElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
