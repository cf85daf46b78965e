package dev.millrace.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.security.Digests;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restarted worker reads the map output files that another release has left on its disk. */
@Timeout(120)
final class MapOutputCompatibilityTest {
  @Test
  void restartedWorkerDiscardsOutputsOfAnEarlierFormat(@TempDir Path directory) throws Exception {
    try (var worker = new TestWorker(directory)) {
      DefineJob job = worker.defineJob(worker.createJavaJob(2));
      Path file = worker.getPaths(job).getMapOutputFile(worker.runMap(job, 0, "a").getAttempt());
      AttemptId current = worker.runMap(job, 1, "b").getAttempt();
      byte[] content = Files.readAllBytes(file);
      content[3] = 1;
      Files.write(file, content);

      assertThat(worker.restartWorker().getFinishedList())
          .extracting(AttemptEnded::getAttempt)
          .containsExactly(current);
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void mapOutputChangesOnlyWithTheProtocolVersion(@TempDir Path directory) throws Exception {
    String input =
        IntStream.range(0, 150)
            .mapToObj(index -> index % 7 + "x".repeat(index % 70))
            .collect(Collectors.joining("\n"));
    try (var worker = new TestWorker(directory)) {
      DefineJob job = worker.defineJob(worker.createJavaJob(1).setReducerCount(3));

      AttemptEnded ended = worker.runMap(job, 0, input);

      byte[] content =
          Files.readAllBytes(worker.getPaths(job).getMapOutputFile(ended.getAttempt()));
      assertThat(HexFormat.of().formatHex(Digests.createSha256().digest(content)))
          .as("the map output's SHA-256; change it together with Handshake.PROTOCOL_VERSION")
          .isEqualTo("96ae84be0122e236d2930ea0ece2242019dd87e3b021955a5d9679b1044f8167");
    }
  }
}
