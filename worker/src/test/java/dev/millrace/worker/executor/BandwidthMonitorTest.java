package dev.millrace.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BandwidthMonitorTest {
  @TempDir Path root;
  private long nowNanos;

  @BeforeEach
  void createStatFile() throws IOException {
    Files.createDirectory(root.resolve("proc"));
    advanceOneSecond(1_000, 1_000);
  }

  @Test
  void bandwidthIsScarceWhileProcessorsWaitForDisks() throws IOException {
    BandwidthMonitor monitor = createMonitor();
    assertThat(monitor.isBandwidthScarce()).isFalse();

    advanceOneSecond(1_300, 1_100);
    assertThat(monitor.isBandwidthScarce()).isTrue();

    advanceOneSecond(1_690, 1_110);
    assertThat(monitor.isBandwidthScarce()).isFalse();
  }

  @Test
  void bandwidthIsScarceAfterASlowLongFetch() {
    BandwidthMonitor monitor = createMonitor();

    monitor.recordFetch(1_000, 1_000_000_000);
    assertThat(monitor.isBandwidthScarce()).isFalse();

    monitor.recordFetch(37_000_000, 1_000_000_000);
    assertThat(monitor.isBandwidthScarce()).isTrue();

    monitor.recordFetch(500_000_000, 1_000_000_000);
    assertThat(monitor.isBandwidthScarce()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "25000, false", "-1, false"})
  void firstEstimateIsTheSpeedOfTheDevice(String megabits, boolean isScarce) throws IOException {
    Path device = Files.createDirectories(root.resolve("sys/class/net/eth0/device"));
    Files.writeString(device.resolveSibling("speed"), megabits + "\n");

    assertThat(createMonitor().isBandwidthScarce()).isEqualTo(isScarce);
  }

  private BandwidthMonitor createMonitor() {
    return new BandwidthMonitor(root, 4, () -> nowNanos);
  }

  private void advanceOneSecond(long userTicks, long ioWaitTicks) throws IOException {
    nowNanos += 1_000_000_000;
    Files.writeString(
        root.resolve("proc/stat"),
        "cpu  " + userTicks + " 0 50 " + nowNanos + " " + ioWaitTicks + " 0 0 0 0 0\ncpu0 1\n");
  }
}
