package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job without rows has the columns of the generic results that its source writes. */
class GenericWriteTest extends LocalRunFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "output.write(values.iterator().next()) | key,cost",
        "'output.write(\nList.of(5L)\n.get(0)\n)' | key,value",
        "output.write(Collections.max(List.of(1, 2))) | key,value",
        "Map.of(key, 1L).entrySet().forEach(e -> output.write(e.getKey(), 0.5, e.getValue()))"
            + " | key,value_1,value_2,value_3",
        "List<? extends Total> list = List.of(new Total(1)); output.write(list.get(0)) | key,cost",
        "record Local(int id) {} new Runnable() { public void run() {"
            + " output.write(List.of(new Local(1)).get(0)); } }.run() | key,id"
      })
  void headerWithoutRowsEqualsTheHeaderWithRows(String statement, String header)
      throws IOException {
    Path job = writeReducer(statement);
    writeInput("a", "c1\n");
    assertThat(computeParts(job, "--output-format=csv", "--output-header").getFirst())
        .startsWith(header + "\nc1,");
    writeInput("a", "\n");
    assertThat(computeParts(job, "--output-format=csv", "--output-header"))
        .containsExactly(header + "\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "output.write(List.<Object>of(5L).get(0))",
        "output.write(List.<Number>of(5L).get(0))",
        "if (key.isEmpty()) output.write(values.iterator().next()); else output.write(List.of(5L).get(0))"
      })
  void resultOfAnUnknownTypeIsStillWritten(String statement) throws IOException {
    writeInput("a", "c1\n");
    assertThat(computeParts(writeReducer(statement), "--output-header"))
        .containsExactly("key\tvalue\nc1\t5\n");
  }

  private Path writeReducer(String statement) throws IOException {
    return writeFile(
        "Rows.java",
        """
        import dev.millrace.api.*;
        import java.util.*;
        public class Rows implements Job<Text, Rows.Total> {
          record Total(long cost) {}
          public void map(Line line, Emitter<Text, Total> output) { output.emit(line.getText(), new Total(1)); }
          public void reduce(Text key, Iterable<Total> values, Output output) { %s; }
        }
        """
            .formatted(statement));
  }
}
