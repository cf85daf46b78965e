package dev.millrace.runtime.javajob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.JobContext;
import dev.millrace.api.JoinMapper;
import dev.millrace.api.KeyValue;
import dev.millrace.api.Line;
import dev.millrace.api.Lookup;
import dev.millrace.api.MapOnlyJob;
import dev.millrace.api.Mapper;
import dev.millrace.api.Output;
import dev.millrace.api.Partitioner;
import dev.millrace.api.Pipeline;
import dev.millrace.api.Reducer;
import dev.millrace.api.SumJob;
import dev.millrace.api.Text;
import dev.millrace.engine.testing.JobResult;
import dev.millrace.engine.testing.JobTester;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PipelineTest {
  static class WordCount implements SumJob<Text, Long> {
    @Override
    public void map(Line line, Emitter<Text, Long> output) {
      output.getCounter("records").increment();
      output.emit(line.getText(), 1L);
    }
  }

  record Price(Text word, BigDecimal amount) {}

  static class Prices implements Mapper<Price, Text, Price> {
    @Override
    public void map(Price price, Emitter<Text, Price> output) {
      output.getCounter("records").increment();
      output.emit(price.word(), price);
    }
  }

  record Sides(List<String> values) {}

  static class Join
      implements JoinMapper<KeyValue<Text, Long>, Price, Text, String>, Reducer<Text, String> {
    @Override
    public void mapLeft(KeyValue<Text, Long> count, Emitter<Text, String> output) {
      output.emit(count.key(), "count " + count.value());
    }

    @Override
    public void mapRight(Price price, Emitter<Text, String> output) {
      output.emit(price.word(), "price\t" + price.amount().setScale(2));
    }

    @Override
    public void reduce(Text word, Iterable<String> values, Output output) {
      List<String> list = new ArrayList<>();
      values.forEach(list::add);
      output.write(new Sides(list));
    }
  }

  static class CountSides implements Mapper<KeyValue<Text, Sides>, Text, Integer> {
    @Override
    public void map(KeyValue<Text, Sides> row, Emitter<Text, Integer> output) {
      output.emit(row.key(), row.value().values().size());
    }
  }

  static class Joining implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage counts = graph.addStage("counts", WordCount.class, graph.getInput()).publish();
      Stage prices = graph.addStage("prices", Prices.class, graph.getInput("prices"));
      Stage joined =
          graph.addJoin("joined", Join.class, counts, prices).setResultType(Sides.class).publish();
      graph.addStage("sides", CountSides.class, joined).publish();
    }
  }

  @Test
  void joinsTypedResultsAndPublishesSeveralStages() {
    Map<String, JobResult> results =
        JobTester.forPipeline(Joining.class)
            .addLines("b", "a", "b")
            .addNamedInputFile("prices", "prices.csv", "word,amount\nc,1\nb,0.50\n")
            .runPipeline();

    assertThat(results).containsOnlyKeys("counts", "joined", "sides");
    assertThat(results.get("counts").getRows()).containsExactly("a\t1", "b\t2");
    assertThat(results.get("joined").getRows())
        .containsExactly(
            "a\t[\"count 1\"]", "b\t[\"count 2\",\"price\\t0.50\"]", "c\t[\"price\\t1.00\"]");
    assertThat(results.get("sides").getRows()).containsExactly("a\t1", "b\t2", "c\t1");
    assertThat(results.get("sides").counters()).containsEntry("records", 5L);
  }

  static class LeftJoining implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage counts = graph.addStage("counts", WordCount.class, graph.getInput());
      graph.addLeftJoin("joined", Join.class, counts, graph.getInput("prices")).publish();
    }
  }

  @Test
  void leftJoinReducesOnlyTheLeftKeys() {
    JobTester tester =
        JobTester.forPipeline(LeftJoining.class)
            .addNamedInputFile("prices", "prices.csv", "word,amount\nc,1\nb,0.50\n0,2\n");

    assertThat(tester.addLines("b", "a", "b").runPipeline().get("joined").getRows())
        .containsExactly("a\t[\"count 1\"]", "b\t[\"count 2\",\"price\\t0.50\"]");
    assertThatThrownBy(tester.setReducerCount(0)::runPipeline)
        .hasMessageContaining("needs at least 1 reducer");
  }

  @Test
  void badRecordLimitCoversAllStages() {
    JobTester tester =
        JobTester.forPipeline(Joining.class)
            .addNamedInputFile("prices", "prices.csv", "word,amount\na,n/a\nb,0.125\nc,1\n");

    JobResult result = tester.setMaxBadRecords(2).runPipeline().get("sides");
    assertThat(result.getRows()).containsExactly("c\t1");
    assertThat(result.badRecords()).containsExactly("a,n/a", "b\t0.125");
    assertThatThrownBy(tester.setMaxBadRecords(1)::runPipeline)
        .hasMessageContainingAll("Stage joined: ", "stage:prices", "Rounding necessary");
  }

  static class Cost implements MapOnlyJob<Text, BigDecimal> {
    private Lookup<Text, Price> prices;

    @Override
    public void setUp(JobContext context) {
      prices = context.loadLookup(context.getParameter("table", "prices"), Text.class, Price.class);
    }

    @Override
    public void map(Line line, Emitter<Text, BigDecimal> output) {
      prices
          .findValue(line.getText())
          .ifPresent(price -> output.emit(price.word(), price.amount()));
    }
  }

  static class LookingUp implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage prices = graph.addStage("prices", Prices.class, graph.getInput("prices"));
      Stage counts = graph.addStage("counts", WordCount.class, graph.getInput());
      graph
          .addStage("cost", Cost.class, graph.getInput())
          .addLookup(prices)
          .addLookup(counts)
          .publish();
    }
  }

  @Test
  void looksUpAStagesResult() {
    JobTester tester =
        JobTester.forPipeline(LookingUp.class)
            .addLines("b", "x", "a")
            .addNamedInputFile("prices", "1.csv", "word,amount\na,1.0\nb,2\n")
            .addNamedInputFile("prices", "2.csv", "word,amount\nb,2\n");

    assertThat(tester.runPipeline().get("cost").getRows()).containsExactly("b\t2", "a\t1.0");
    assertThatThrownBy(tester.setParameter("table", "other")::runPipeline)
        .hasMessageContaining("must pass that to addLookup");
    assertThatThrownBy(tester.setParameter("table", "counts")::runPipeline)
        .hasMessageContainingAll("the result of stage counts is", "java.lang.Long");
    tester
        .setParameter("table", "prices")
        .addNamedInputFile("prices", "3.csv", "word,amount\na,3\n");
    assertThatThrownBy(tester::runPipeline)
        .hasMessageContaining("two different values for key \"a\"");
  }

  static class WritesColumns implements Job<Text, Price> {
    @Override
    public void map(Line line, Emitter<Text, Price> output) {
      output.emit(line.getText(), new Price(line.getText(), BigDecimal.ONE));
    }

    @Override
    public void reduce(Text key, Iterable<Price> values, Output output) {
      try {
        output.write(1, 2);
      } catch (RuntimeException _) {
        // Catching the failure must not let the stage succeed.
      }
    }
  }

  static class WrongWrite implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage first = graph.addStage("first", WritesColumns.class, graph.getInput());
      graph.addStage("second", Prices.class, first).publish();
    }
  }

  @Test
  void writingAnotherTypeThanTheResultTypeFails() {
    assertThatThrownBy(JobTester.forPipeline(WrongWrite.class).addLines("a")::runPipeline)
        .hasMessageContainingAll("Stage first: reduce wrote 2 values", "setResultType");
  }

  static class WrongInput implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage counts = graph.addStage("counts", WordCount.class, graph.getInput());
      graph.addStage("sides", CountSides.class, counts).publish();
    }
  }

  static class Unused implements Pipeline {
    @Override
    public void define(Graph graph) {
      graph.addStage("counts", WordCount.class, graph.getInput());
    }
  }

  static class EscapingName implements Pipeline {
    @Override
    public void define(Graph graph) {
      graph.addStage("../counts", WordCount.class, graph.getInput()).publish();
    }
  }

  static class RepeatedName implements Pipeline {
    @Override
    public void define(Graph graph) {
      graph.addStage("counts", WordCount.class, graph.getInput()).publish();
      graph.addStage("Counts", WordCount.class, graph.getInput()).publish();
    }
  }

  static class Cyclic implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage counts = graph.addStage("counts", WordCount.class, graph.getInput()).publish();
      counts.addLookup(counts);
    }
  }

  static class PartitionedJoin extends Join implements Partitioner<Text> {
    @Override
    public int getPartition(Text key, int partitionCount) {
      return 0;
    }
  }

  static class PartitionedLeftJoin implements Pipeline {
    @Override
    public void define(Graph graph) {
      Stage counts = graph.addStage("counts", WordCount.class, graph.getInput());
      graph.addLeftJoin("joined", PartitionedJoin.class, counts, graph.getInput()).publish();
    }
  }

  @Test
  void refusesInvalidGraphsBeforeAnythingRuns() {
    Map.of(
            WrongInput.class, "but the result of stage counts is java.lang.Long",
            Unused.class, "no stage uses the result of stage counts",
            EscapingName.class, "the stage name \"../counts\" must start with",
            RepeatedName.class, "two stages have the name Counts",
            PartitionedLeftJoin.class, "stage joined is a left join, so its job must be",
            Cyclic.class, "which must be added before it")
        .forEach(
            (type, message) ->
                assertThatThrownBy(() -> JobTester.forPipeline(type))
                    .hasMessageContaining(message));
  }

  @Test
  void joinOutsideAPipelineFails() {
    assertThatThrownBy(new JobTester(Join.class).addLines("a")::runJob)
        .hasMessageContaining("only as a stage");
  }

  static class PublishesPrices implements Pipeline {
    @Override
    public void define(Graph graph) {
      graph.addStage("prices", Prices.class, graph.getInput()).publish();
    }
  }

  @Test
  void testerReturnsBadRecordsWithLineBreaks() {
    String badRecord = "\"spring\n\na\tb\tc\td\",n/a";
    JobTester tester =
        JobTester.forPipeline(PublishesPrices.class)
            .setMaxBadRecords(2)
            .addInputFile("prices.csv", "word,amount\na,5\n" + badRecord + "\nb,x\n");
    assertThat(tester.runPipeline().values())
        .singleElement()
        .extracting(JobResult::badRecords)
        .isEqualTo(List.of(badRecord, "b,x"));
  }
}
