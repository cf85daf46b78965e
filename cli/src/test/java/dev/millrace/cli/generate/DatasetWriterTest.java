package dev.millrace.cli.generate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DatasetWriterTest {
  private static final Dataset DATASET = new Dataset(2, 1000, 200_000, 1.1, 7);

  @TempDir Path directory;

  @Test
  void seedDeterminesTheBytes() throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(generateText().getBytes(UTF_8));
    assertThat(HexFormat.of().formatHex(digest))
        .isEqualTo("e197a6626647b91c64b5d4fc9f370448fa0dfa206e5a40d5152adc22c166dccf");
  }

  @Test
  void expectedTotalsEqualTheSumsOfTheText() throws IOException {
    Map<String, long[]> sums = new TreeMap<>();
    for (String line : generateText().lines().toList()) {
      String[] fields = line.split("\t", -1);
      long[] sum =
          sums.computeIfAbsent(fields[3] + "\t" + fields[1].substring(0, 13), _ -> new long[3]);
      sum[fields[2].equals("click") ? 1 : 0]++;
      sum[2] += Long.parseLong(fields[9]);
    }
    assertThat(ExpectedTotals.computeRows(DATASET))
        .isEqualTo(
            sums.entrySet().stream()
                .map(
                    e ->
                        e.getKey()
                            + "\t"
                            + e.getValue()[0]
                            + "\t"
                            + e.getValue()[1]
                            + "\t"
                            + e.getValue()[2])
                .toList());
  }

  @Test
  void summaryDetectsChangedValuesSplitKeysAndDisorder() {
    RowSummary expected = summarizeRows("a\t1", "a\t2", "b\t3");
    assertThat(summarizeRows("b\t3").add(summarizeRows("a\t1", "a\t2"))).isEqualTo(expected);
    assertThat(summarizeRows("a\t1", "a\t2", "b\t4")).isNotEqualTo(expected);
    assertThat(summarizeRows("a\t1").add(summarizeRows("a\t2", "b\t3"))).isNotEqualTo(expected);
    assertThatThrownBy(() -> summarizeRows("b\t3", "a\t1")).hasMessageContaining("not sorted");
  }

  @Test
  void summaryDetectsReorderedValues() {
    RowSummary expected = summarizeRows("a\t1", "a\t2", "b\t3");
    RowSummary reordered = summarizeRows("a\t2", "a\t1", "b\t3");
    assertThat(reordered).isNotEqualTo(expected);
    assertThat(reordered.hasSameRows(expected)).isTrue();
    assertThat(summarizeRows("a\t1", "a\t2", "b\t4").hasSameRows(expected)).isFalse();
  }

  private static RowSummary summarizeRows(String... rows) {
    return RowSummary.summarizeRows(List.of(rows).iterator(), 1);
  }

  private String generateText() throws IOException {
    Path output = directory.resolve("events");
    try (var storage = new RoutingStorage()) {
      new DatasetWriter(DATASET, EventFormat.TSV, storage)
          .writeFiles(StoragePath.of(output), false);
    }
    return Files.readString(output.resolve("part-00000"))
        + Files.readString(output.resolve("part-00001"));
  }
}
