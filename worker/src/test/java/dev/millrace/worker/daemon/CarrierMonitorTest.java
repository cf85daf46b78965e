package dev.millrace.worker.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
final class CarrierMonitorTest {
  private final CarrierMonitor monitor = new CarrierMonitor();

  @Test
  void virtualThreadsRunWhileMoreOfThemThanCarriersWaitForAFile(@TempDir Path directory)
      throws Exception {
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int carrierCount = scheduler.getParallelism();
    List<FutureTask<FileChannel>> openings = new ArrayList<>();
    for (int index = 0; index < 2 * carrierCount; index++) {
      openings.add(new FutureTask<>(() -> FileChannel.open(fifo)));
      Thread.startVirtualThread(openings.getLast());
    }
    try {
      adjustUntil(() -> scheduler.getMountedVirtualThreadCount() >= 2 * carrierCount);
      Thread request = Thread.startVirtualThread(() -> {});
      adjustUntil(() -> !request.isAlive());
    } finally {
      try (var _ = new RandomAccessFile(fifo.toFile(), "rw")) {
        for (FutureTask<FileChannel> opening : openings) {
          opening.get().close();
        }
      }
    }
    adjustUntil(() -> scheduler.getParallelism() == carrierCount);
  }

  private void adjustUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              monitor.adjustCarriers();
              return condition.getAsBoolean();
            });
  }
}
