package dev.millrace.format.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares seeded predicates with DuckDB. {@code -Dwhere.caseCount=N} runs more of them. */
class PredicateTest {
  private static final int CASE_COUNT = Integer.getInteger("where.caseCount", 150);
  private static final List<String> COLUMNS =
      List.of(
          "id small big u32 u64 single wide price total name flag dt ts token geo.zone".split(" "));
  private static final List<String> OPERATORS = List.of("=", "<>", "<", "<=", ">", ">=");
  private static final List<Field> FIELDS =
      List.of(
          Field.of("id", DataType.Kind.LONG),
          new Field("tags", DataType.Kind.ANY, true, List.of()));

  @TempDir Path directory;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, List<String>> valuesByColumn = new TreeMap<>();

  @Test
  void selectsTheRowsThatDuckDbSelects() throws IOException, SQLException {
    try (var fixture = new FilterFixture()) {
      List<Path> inputs = writeInputs(fixture);
      for (String column : COLUMNS) {
        valuesByColumn.put(
            column,
            fixture.queryColumn(
                "SELECT DISTINCT %1$s::VARCHAR FROM source WHERE %1$s IS NOT NULL ORDER BY 1"
                    .formatted(column)));
      }
      for (int index = 0; index < CASE_COUNT; index++) {
        String predicate = createPredicate(index % 3);
        List<String> expected =
            fixture.queryColumn(
                "SELECT id || ' ' || coalesce(tags::VARCHAR, 'null') FROM source WHERE "
                    + predicate);
        for (Path input : inputs) {
          // Text has no type in which 'nan' would be a number.
          if (input.toString().endsWith(".parquet") || !predicate.contains("'nan'")) {
            assertThat(
                    fixture
                        .readRows(FilterFixture.pinFiles(input, predicate), predicate, FIELDS)
                        .stream()
                        .map(PredicateTest::removeSpaces)
                        .sorted()
                        .toList())
                .as("%s in %s", predicate, input.getFileName())
                .isEqualTo(expected.stream().map(PredicateTest::removeSpaces).sorted().toList());
          }
        }
      }
    }
  }

  @Test
  void prunesRowGroupsAndPages() throws IOException, SQLException {
    Path file =
        Files.write(directory.resolve("a.parquet"), ParquetFixture.readResource("predicate"));
    try (var fixture = new FilterFixture()) {
      String predicate = "id BETWEEN 470 AND 479";
      assertThat(fixture.readRows(FilterFixture.pinFiles(file, predicate), predicate, FIELDS))
          .hasSize(10);
      // Row groups have 400 rows, and pages 67.
      assertThat(fixture.tally.getFilterCounts())
          .isEqualTo(Map.of("prunedRowGroups", 5L, "prunedRows", 2400L - 67, "filteredRows", 57L));
    }
  }

  private static String removeSpaces(String row) {
    return row.replace(", ", ",");
  }

  private List<Path> writeInputs(FilterFixture fixture) throws IOException, SQLException {
    byte[] original = ParquetFixture.readResource("predicate");
    List<Path> inputs =
        new ArrayList<>(List.of(Files.write(directory.resolve("a.parquet"), original)));
    fixture.execute("CREATE TABLE source AS FROM '%s'".formatted(inputs.getFirst()));
    inputs.add(writeVariant("missing", original, (statistics, _) -> statistics.clear()));
    inputs.add(
        writeVariant("uncounted", original, (statistics, _) -> statistics.unsetNull_count()));
    inputs.add(writeVariant("truncated", original, PredicateTest::truncateStrings));
    inputs.add(writeVariant("nan", original, PredicateTest::damageDoubles));
    inputs.add(writeVariant("legacy", original, PredicateTest::useSignedOrder));
    for (String copy :
        List.of(
            "duckdb.parquet' (ROW_GROUP_SIZE 2048)",
            "hive.parquet' (FORMAT parquet, PARTITION_BY (dt, flag))",
            "a.csv'",
            "a.json'")) {
      // DuckDB writes a record to CSV in a syntax of its own, and a float to JSON as a double.
      String columns =
          copy.contains("parquet")
              ? "*"
              : "* REPLACE (to_json(geo) AS geo, single::VARCHAR::DOUBLE AS single)";
      fixture.execute("COPY (SELECT %s FROM source) TO '%s/%s".formatted(columns, directory, copy));
      inputs.add(directory.resolve(copy.substring(0, copy.indexOf('\''))));
    }
    return inputs;
  }

  /** Like a writer that does not round a maximum up. */
  private static void truncateStrings(Statistics statistics, ColumnChunk chunk) {
    if (chunk.getMeta_data().getType() == Type.BYTE_ARRAY && statistics.isSetMin_value()) {
      statistics.setMin_value(Arrays.copyOf(statistics.getMin_value(), 2));
      statistics.setMax_value(Arrays.copyOf(statistics.getMax_value(), 2));
      statistics.unsetIs_min_value_exact();
      statistics.unsetIs_max_value_exact();
    }
  }

  /** Like writers that let a NaN into a limit, or that take either zero for both. */
  private static void damageDoubles(Statistics statistics, ColumnChunk chunk) {
    if (chunk.getMeta_data().getType() == Type.DOUBLE && statistics.isSetMin_value()) {
      byte[] nan = ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putDouble(Double.NaN).array();
      switch ((int) (chunk.getMeta_data().getData_page_offset() % 3)) {
        case 0 -> statistics.setMin_value(nan);
        case 1 -> statistics.setMax_value(nan);
        default -> {
          if (ByteBuffer.wrap(statistics.getMin_value()).order(LITTLE_ENDIAN).getDouble() == 0) {
            statistics.setMin_value(new byte[8]);
          }
        }
      }
    }
  }

  /** The deprecated limits of bytes and of unsigned integers can be any two of the values. */
  private static void useSignedOrder(Statistics statistics, ColumnChunk chunk) {
    boolean isSigned =
        !List.of("name", "total", "token", "u32", "u64")
            .contains(chunk.getMeta_data().getPath_in_schema().getFirst());
    statistics.setMin(statistics.getMin_value());
    statistics.setMax(isSigned ? statistics.getMax_value() : statistics.getMin_value());
    statistics.unsetMin_value();
    statistics.unsetMax_value();
  }

  private Path writeVariant(String name, byte[] file, BiConsumer<Statistics, ColumnChunk> change)
      throws IOException {
    int footerLength = ByteBuffer.wrap(file).order(LITTLE_ENDIAN).getInt(file.length - 8);
    int footerStart = file.length - 8 - footerLength;
    FileMetaData metadata = MetadataParser.parseFooter(file, footerStart, footerLength);
    metadata.getRow_groups().stream()
        .flatMap(group -> group.getColumns().stream())
        .forEach(
            chunk -> {
              chunk.setColumn_index_length(0);
              change.accept(chunk.getMeta_data().getStatistics(), chunk);
            });
    var output = new ByteArrayOutputStream();
    output.write(file, 0, footerStart);
    Util.writeFileMetaData(metadata, output);
    output.write(
        ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(output.size() - footerStart).array());
    output.write(file, 0, 4);
    return Files.write(directory.resolve(name + ".parquet"), output.toByteArray());
  }

  private String createPredicate(int depth) {
    String negation = choose(List.of("", "", "NOT "));
    if (depth > 0) {
      return "%s(%s %s %s)"
          .formatted(
              negation,
              createPredicate(depth - 1),
              choose(List.of("AND", "OR")),
              createPredicate(random.nextInt(depth)));
    }
    String column = choose(COLUMNS);
    String not = choose(List.of("", "NOT "));
    return negation
        + switch (random.nextInt(8)) {
          case 0 -> choose(List.of(column, column, "geo", "tags")) + " IS " + not + "NULL";
          case 1 ->
              "%s %sBETWEEN %s AND %s"
                  .formatted(column, not, createLiteral(column), createLiteral(column));
          case 2 ->
              Stream.generate(() -> createPlainLiteral(column))
                  .limit(random.nextInt(1, 6))
                  .collect(Collectors.joining(", ", column + " " + not + "IN (", ")"));
          case 3 ->
              "name %sLIKE '%s'"
                  .formatted(
                      not,
                      choose(List.of("é%", "_-prefix-", "%-_", "日-p%x-%", "😀-prefix-__", "b%")));
          default -> column + " " + choose(OPERATORS) + " " + createLiteral(column);
        };
  }

  /** Also returns values that the column's type cannot hold. */
  private String createLiteral(String column) {
    String literal = createPlainLiteral(column);
    if (literal.equals("NULL") || random.nextBoolean()) {
      return literal;
    }
    return switch (column) {
      case "small", "u32", "geo.zone" -> literal + ".5";
      case "price", "total" -> literal + "1";
      case "big" -> literal + "00";
      case "dt" ->
          random.nextBoolean()
              ? "DATE " + literal
              : "TIMESTAMP " + literal.replaceFirst("'$", " 12:00:00'");
      case "ts" -> "TIMESTAMP " + literal.replaceFirst("'$", ".0005'");
      case "single", "wide" -> choose(List.of("0.0", "'nan'"));
      default -> literal;
    };
  }

  private String createPlainLiteral(String column) {
    String value = choose(valuesByColumn.getOrDefault(column, List.of()));
    boolean isQuoted = List.of("name", "dt", "ts", "token").contains(column);
    if (random.nextInt(40) == 0) {
      return "NULL";
    }
    return value.equals("nan") ? "1.5" : isQuoted ? "'" + value.replace("'", "''") + "'" : value;
  }

  private String choose(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
