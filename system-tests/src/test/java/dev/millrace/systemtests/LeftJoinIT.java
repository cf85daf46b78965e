package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A left join's rows and counters do not depend on what its Bloom filter lets pass. */
class LeftJoinIT {
  private static final int RIGHT_ROW_COUNT = 40_000;

  private static final String PIPELINE =
      """
      import dev.millrace.api.*;
      import java.util.*;

      public class Matches implements Pipeline {
        record Row(Text id, Optional<Long> region, long amount) {}
        record Key(Optional<Long> region, Text id) {}

        public void define(Graph graph) {
          graph.addLeftJoin("matches", Matcher.class, graph.getInput("left"), graph.getInput()).publish();
        }

        static class Matcher implements JoinMapper<Row, Row, Key, Text>, Reducer<Key, Text> {
          public void mapLeft(Row row, Emitter<Key, Text> output) { emitRow("L", row, output); }
          public void mapRight(Row row, Emitter<Key, Text> output) { emitRow("R", row, output); }

          void emitRow(String side, Row row, Emitter<Key, Text> output) {
            output.getCounter(side).increment();
            output.emit(new Key(row.region(), row.id()), Text.of(row.amount() == 0 ? "" : side + row.amount()));
          }

          public void reduce(Key key, Iterable<Text> values, Output output) {
            output.getCounter("keys").increment();
            var text = new StringBuilder();
            values.forEach(value -> text.append('|').append(value));
            output.write(text.toString());
          }
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void reducesExactlyTheLeftKeysAndShufflesFewOthers() throws IOException {
    var random = new Random(1);
    Map<String, String> expected = new HashMap<>();
    Path left = writeRows("L", 1_500, random, expected);
    Path right = writeRows("R", RIGHT_ROW_COUNT, random, expected);
    List<Object> arguments =
        List.of(
            "run",
            Files.writeString(directory.resolve("Matches.java"), PIPELINE),
            List.of("--input", right, "--named-input", "left=" + left),
            List.of("--split-size", "200k", "--reducers", 3, "--max-bad-records", 2));
    Path output = directory.resolve("output");
    Path sequential = directory.resolve("sequential");
    ClusterClient client = SharedCluster.getClient();

    client
        .runCommand(arguments, "--output", output, "--job-id=left-join", "--verify=all")
        .requireSuccess();
    Cli.runCommand(arguments, "--output", sequential, "--sequential").requireSuccess();

    SharedCluster.assertSameFiles(output.resolve("matches"), sequential.resolve("matches"));
    assertThat(SharedCluster.readRows(output.resolve("matches")).stream().sorted())
        .isEqualTo(
            expected.entrySet().stream()
                .map(row -> row.getKey() + "\t" + row.getValue())
                .sorted()
                .toList());
    JobStatus status = client.getStatus("left-join");
    assertThat(status.counters())
        .containsEntry("L", 1_500L)
        .containsEntry("R", (long) RIGHT_ROW_COUNT)
        .containsEntry("keys", (long) expected.size());
    long matchedCount =
        expected.values().stream().flatMapToInt(String::chars).filter(c -> c == '|').count();
    // The lower bound shows that there were false positives.
    assertThat(status.totals().shuffleRecords() - matchedCount)
        .isBetween(1L, RIGHT_ROW_COUNT / 20L);
  }

  /** Writes rows and one bad record, and appends to the expected values of left keys. */
  private Path writeRows(String side, int rowCount, Random random, Map<String, String> expected)
      throws IOException {
    List<String> lines = new ArrayList<>(Collections.singleton("id,region,amount"));
    for (int index = 0; index < rowCount; index++) {
      int number = random.nextInt(random.nextInt(20) == 0 ? 5 : 30_000);
      String id = "x".repeat(number % 1000 == 7 ? 1_500 : number % 50) + number;
      String region = number % 3 == 0 ? "" : Integer.toString(number % 7);
      int amount = random.nextInt(50);
      lines.add(id + "," + region + "," + amount);
      String key = region + "\t" + id;
      if (side.equals("L") || expected.containsKey(key)) {
        expected.merge(key, amount == 0 ? "|" : "|" + side + amount, String::concat);
      }
    }
    lines.add(rowCount / 2, "bad,1,n/a");
    return Files.write(directory.resolve(side + ".csv"), lines);
  }
}
