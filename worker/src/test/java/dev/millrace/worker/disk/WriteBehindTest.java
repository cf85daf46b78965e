package dev.millrace.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBehindTest {
  @TempDir Path root;

  @Test
  void writesEachOutputOnceFromTheOldestAndOpensNoFileOfATask() throws IOException {
    createFile("jobs/a/new.out", 1, 3_000);
    createFile("jobs/b/old.out", 10, 2_000);
    createFile("jobs/b/tasks/spill", 4, 1_000);
    var remainingStepCount = new AtomicInteger();
    var writeBehind = new WriteBehind(root, () -> remainingStepCount.getAndDecrement() > 0);
    assertThat(writeBehind.writeOldestFiles()).isZero();
    for (long expectedMebibytes : new long[] {8, 2, 1, 0}) {
      remainingStepCount.set(1);
      assertThat(writeBehind.writeOldestFiles()).isEqualTo(expectedMebibytes << 20);
    }
  }

  @ParameterizedTest
  @CsvSource({"200000,400000,false", "200001,400000,true", "30000,20000,false"})
  void startsAtHalfOfALargeThreshold(int dirtyPageCount, int thresholdPageCount, boolean expected) {
    List<String> lines =
        List.of(
            "nr_dirty " + dirtyPageCount,
            "nr_dirty_threshold " + 2 * thresholdPageCount,
            "nr_dirty_background_threshold " + thresholdPageCount);
    assertThat(WriteBehind.isNearWriteBack(lines)).isEqualTo(expected);
  }

  private void createFile(String name, int mebibytes, long modificationMillis) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, new byte[mebibytes << 20]);
    Files.setLastModifiedTime(file, FileTime.fromMillis(modificationMillis));
  }
}
