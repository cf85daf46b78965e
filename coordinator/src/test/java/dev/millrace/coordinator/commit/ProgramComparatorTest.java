package dev.millrace.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.StorageResult.Difference;
import dev.millrace.protocol.message.ProgramChecksums;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramComparatorTest {
  /** e3069283 and cbf43926 are the standard check values of CRC-32C and CRC-32. */
  @ParameterizedTest
  @CsvSource({
    "FILE e3069283, NONE",
    "FILE cbf4392600000001, NONE",
    "FILE 00000001, PROGRAM_CHANGED",
    "other-host:FILE e3069283, NONE",
    "other-host:FILE 00000001, PROGRAM_UNVERIFIABLE",
    "FILE.absent e3069283, PROGRAM_MISSING",
    "other-host:FILE.absent e3069283, PROGRAM_MISSING"
  })
  void comparesAVersionWithTheLocalFile(
      String version, Difference expected, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("price list.sh"), "123456789");
    assertThat(
            new ProgramComparator(
                    new FileStorage(), _ -> List.of(ProgramChecksums.getDefaultInstance()))
                .findDifference(List.of(version.replace("FILE", file.toString()))))
        .isEqualTo(expected);
  }

  @Test
  @ExpectedFailure(bug = "absent-worker-makes-program-missing", message = "PROGRAM_MISSING")
  void waitsForTheOnlyWorkerThatHasAProgram(@TempDir Path directory) {
    var otherWorker = ProgramChecksums.newBuilder().setHost("other").build();
    assertThat(
            new ProgramComparator(new FileStorage(), _ -> List.of(otherWorker))
                .findDifference(List.of("absent:" + directory.resolve("price") + " 00000001")))
        .isEqualTo(Difference.PROGRAM_UNREACHABLE);
  }

  /** The coordinator's own file has the checksum e3069283. */
  @ParameterizedTest
  @CsvSource({
    "FILE 00000001, a=1 b=1, NONE",
    "FILE e3069283, a=2, PROGRAM_CHANGED",
    "FILE 00000001, a=1 b=2, PROGRAM_CHANGED",
    "a:FILE 00000001, a=1 b=2, NONE",
    "a:FILE 00000001, a=2 b=1, PROGRAM_CHANGED",
    "removed:FILE 00000001, a=2 b=1, NONE",
    "removed:FILE 00000001, a=2, PROGRAM_CHANGED",
    "removed:FILE 00000001;a:FILE 00000002, a=2, PROGRAM_UNVERIFIABLE",
    "FILE e3069283, '', NONE",
    "FILE.absent e3069283, '', PROGRAM_UNREACHABLE"
  })
  void comparesAVersionWithTheWorkersFiles(
      String versions, String checksumsByHost, Difference expected, @TempDir Path directory)
      throws IOException {
    String path = Files.writeString(directory.resolve("price.sh"), "123456789").toString();
    List<ProgramChecksums> answers =
        Pattern.compile("(\\w)=(\\d)")
            .matcher(checksumsByHost)
            .results()
            .map(
                entry ->
                    ProgramChecksums.newBuilder()
                        .setHost(entry.group(1))
                        .putChecksums(path, Long.parseLong(entry.group(2)))
                        .build())
            .toList();
    assertThat(
            new ProgramComparator(new FileStorage(), _ -> answers)
                .findDifference(List.of(versions.replace("FILE", path).split(";"))))
        .isEqualTo(expected);
  }
}
