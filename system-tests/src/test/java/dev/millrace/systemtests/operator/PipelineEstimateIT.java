package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelineEstimateIT {
  /** The first stage waits for a file. The second takes 20 ms for each input line. */
  private static final String PIPELINE =
      """
      import dev.millrace.api.*;
      import java.nio.file.*;

      public class Nightly implements Pipeline {
        public void define(Graph graph) {
          graph.addStage("slow", Slow.class, graph.addStage("count", Count.class, graph.getInput())).publish();
        }

        static class Count implements SumJob<Text, Long> {
          public void setUp(JobContext context) throws Exception {
            while (!Files.exists(Path.of(context.getParameter("gate")))) Thread.sleep(20);
          }
          public void map(Line line, Emitter<Text, Long> output) { output.emit(line.getText(), 1L); }
        }

        static class Slow implements Mapper<KeyValue<Text, Long>, Long, Slow.Lines> {
          record Lines(@Sum long count) {}
          public void map(KeyValue<Text, Long> row, Emitter<Long, Lines> output) throws Exception {
            Thread.sleep(20 * row.value());
            output.emit(0L, new Lines(row.value()));
          }
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void warnsInTheFirstStageThatTheSecondWillMissTheDeadline() throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      cluster.startNodes("--workers", 1);
      Path gate = Files.createFile(directory.resolve("gate"));
      cluster.runCommand(createArguments("earlier", 100)).requireSuccess();
      long earlierMillis = cluster.queryJson("status", "earlier").get("elapsedMillis").asLong();
      Files.delete(gate);

      cluster.runCommand(createArguments("later", 100_000), "--detach").requireSuccess();

      JsonNode status = cluster.queryJson("status", "later");
      assertThat(status.get("deadlineState").asText()).isEqualTo("AT_RISK");
      assertThat(
              status.get("estimatedEndEpochMillis").asLong()
                  - status.get("submitEpochMillis").asLong())
          .isBetween(1_000_000L, 1_100 * earlierMillis);
    }
  }

  private List<Object> createArguments(String jobId, int lineCount) throws IOException {
    Path input = Files.writeString(directory.resolve(jobId + "-input"), "a\n".repeat(lineCount));
    return List.of(
        List.of("run", Files.writeString(directory.resolve("Nightly.java"), PIPELINE)),
        List.of("--input", input, "--output", directory.resolve(jobId), "--job-id", jobId),
        List.of("--param", "gate=" + directory.resolve("gate"), "--deadline", "10m"));
  }
}
