package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.StageView;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares stages that store their consumer's fold with a sequential run and with plain Java. */
class StageFoldIT {
  private static final int EVENT_COUNT = 40_000;

  /** Both consumers have aggregates, but only the first cannot observe its splits. */
  private static final String PIPELINE =
      """
      import dev.millrace.api.*;
      import java.math.BigDecimal;

      public class Folded implements Pipeline {
        record Event(long id, String campaign, BigDecimal price) {}
        record Totals(@Sum long count, @Sum BigDecimal cost, @Max BigDecimal highest) {}

        public void define(Graph graph) {
          graph.addStage("totals", Rollup.class, graph.addStage("a", Unique.class, graph.getInput())).publish();
          graph.addStage("numbered", Numbered.class, graph.addStage("b", Unique.class, graph.getInput())).publish();
        }

        static class Unique implements Mapper<Event, Long, Event>, Reducer<Long, Event> {
          public void map(Event event, Emitter<Long, Event> output) { output.emit(event.id(), event); }
          public void reduce(Long id, Iterable<Event> copies, Output output) { output.write(copies.iterator().next()); }
        }

        static class Rollup implements Mapper<Event, String, Totals> {
          public void map(Event event, Emitter<String, Totals> output) {
            for (long copy = event.id() % 9973 == 0 ? 2000 : event.id() % 3; copy > 0; copy--) {
              output.emit(event.campaign(), new Totals(1, event.price(), event.price()));
            }
            if (event.id() % 101 == 0) output.getCounter("counted").increment();
            if (event.campaign().equals("invalid")) throw new IllegalArgumentException("as requested");
          }
        }

        static class Numbered implements Mapper<Event, Long, Totals> {
          long rowCount;
          public void map(Event event, Emitter<Long, Totals> output) {
            output.emit(rowCount++ / 5000, new Totals(1, event.price(), event.price()));
          }
        }
      }
      """;

  private static final String SINGLE_CONSUMER = PIPELINE.replaceAll(".*\"numbered\".*", "");

  private record Totals(long count, BigDecimal cost, BigDecimal highest) {
    Totals add(Totals other) {
      return new Totals(count + other.count, cost.add(other.cost), highest.max(other.highest));
    }
  }

  @TempDir Path directory;
  private final Map<String, Totals> expected = new TreeMap<>();
  private final Set<Long> ids = new HashSet<>();

  @Test
  void foldEqualsTheSequentialRunAndAPlainComputation() throws IOException {
    List<Object> arguments = writeJob(PIPELINE, "64k", List.of());
    Path output = directory.resolve("cluster");
    SharedCluster.getClient()
        .runCommand(arguments, "--output", output, "--job-id=fold", "--verify=all")
        .requireSuccess();
    Cli.runCommand(arguments, "--output", directory.resolve("sequential"), "--sequential")
        .requireSuccess();

    for (String stage : List.of("totals", "numbered")) {
      SharedCluster.assertSameFiles(
          output.resolve(stage), directory.resolve("sequential/" + stage));
    }
    assertThat(SharedCluster.readRows(output.resolve("totals")))
        .containsExactlyInAnyOrderElementsOf(
            expected.entrySet().stream()
                .map(
                    row ->
                        "%s\t%d\t%s\t%s"
                            .formatted(
                                row.getKey(),
                                row.getValue().count(),
                                row.getValue().cost().toPlainString(),
                                row.getValue().highest().toPlainString()))
                .toList());
    JobStatus status = SharedCluster.getClient().getStatus("fold");
    assertThat(status.counters())
        .containsEntry("counted", ids.stream().filter(id -> id % 101 == 0).count());
    assertThat(status.stages().getFirst().resultRecords()).isEqualTo(ids.size());
    assertThat(status.stages().stream().map(StageView::inputRecords))
        .containsExactly(
            (long) EVENT_COUNT, (long) ids.size(), (long) EVENT_COUNT, (long) ids.size());
    // Equal stages wrote the two results, so only the fold explains fewer splits.
    assertThat(2 * status.stages().get(1).mapCount()).isLessThan(status.stages().get(3).mapCount());
  }

  @Test
  void badRecordFailsOrIsSkippedAsInTheSequentialRun() throws IOException {
    List<Object> arguments = writeJob(SINGLE_CONSUMER, "4m", List.of("999999998,invalid,1"));
    Path output = directory.resolve("cluster/output");
    Path sequential = directory.resolve("sequential/output");
    for (CommandResult result :
        List.of(
            SharedCluster.getClient().runCommand(arguments, "--output", output, "--max-attempts=1"),
            Cli.runCommand(arguments, "--output", sequential, "--sequential"))) {
      assertThat(result.stderr())
          .contains("Stage totals", "Bad record in stage:a: ", "as requested", "999999998");
    }
    assertThat(output).doesNotExist();

    SharedCluster.getClient()
        .runCommand(arguments, "--output", output, "--max-bad-records=1")
        .requireSuccess();
    Cli.runCommand(arguments, "--output", sequential, "--max-bad-records=1", "--sequential")
        .requireSuccess();
    SharedCluster.assertSameFiles(output.resolve("totals"), sequential.resolve("totals"));
    SharedCluster.assertSameFiles(findBadRecords(output), findBadRecords(sequential));
  }

  /** Each partition has 25 MB of distinct keys, and its fold has about 13 MB of memory. */
  @Test
  void foldThatSpillsKeepsEachTotalWithItsKey() throws IOException {
    String source =
        SINGLE_CONSUMER.replace(
            "emit(event.campaign(),",
            "emit(event.campaign() + ':' + event.id() + \"x\".repeat(2000),");
    List<Object> arguments = writeJob(source, "4m", List.of());
    Path output = directory.resolve("output");
    try (var cluster =
        new TestCluster(
            Files.createDirectory(directory.resolve("cluster")), ClusterSpec.ofWorkers(1, 2))) {
      cluster.getClient().runCommand(arguments, "--output", output).requireSuccess();
    }
    Map<String, Totals> actual = new TreeMap<>();
    for (String row : SharedCluster.readRows(output.resolve("totals"))) {
      String[] columns = row.split("\t", -1);
      actual.merge(
          columns[0].substring(0, columns[0].indexOf(':')),
          new Totals(
              Long.parseLong(columns[1]), new BigDecimal(columns[2]), new BigDecimal(columns[3])),
          Totals::add);
    }
    assertThat(actual).isEqualTo(expected);
  }

  private static Path findBadRecords(Path output) throws IOException {
    return output
        .resolveSibling(SharedCluster.listNames(output.getParent()).getFirst())
        .resolve("totals");
  }

  /** Prices of 60 digits have no lanes, and those of 35 overflow them when they are added. */
  private List<Object> writeJob(String source, String splitSize, List<String> lastLines)
      throws IOException {
    var random = new Random(39);
    List<String> lines = new ArrayList<>(List.of("id,campaign,price"));
    for (int index = 0; index < EVENT_COUNT; index++) {
      long id = 1 + random.nextInt(4 * EVENT_COUNT);
      int campaignIndex = random.nextInt(1 + random.nextInt(200));
      String campaign = "c" + campaignIndex + "é".repeat(campaignIndex % 7 == 3 ? 40 : 0);
      BigDecimal price =
          BigDecimal.valueOf(10L * random.nextInt(-1000, 100_000) + 1, random.nextInt(4));
      if (index % 500 == 0 || campaignIndex == 1) {
        price = price.add(BigDecimal.TEN.pow(campaignIndex == 1 ? 32 : 60));
      }
      lines.add(id + "," + campaign + "," + price.toPlainString());
      if (ids.add(id)) {
        for (long copy = id % 9973 == 0 ? 2000 : id % 3; copy > 0; copy--) {
          expected.merge(campaign, new Totals(1, price, price), Totals::add);
        }
      }
    }
    lines.addAll(lastLines);
    return List.of(
        "run",
        Files.writeString(directory.resolve("Folded.java"), source),
        List.of("--input", Files.write(directory.resolve("events.csv"), lines)),
        List.of("--split-size", splitSize, "--reducers", 2));
  }
}
