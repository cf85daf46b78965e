package dev.millrace.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.state.JobMarker;
import dev.millrace.protocol.message.JobKey;
import org.junit.jupiter.api.Test;

class EventLoopWatchdogTest {
  private static final JobKey JOB = JobKey.getDefaultInstance();

  private final JobMarker marker = new JobMarker();
  private final EventLoopWatchdog watchdog = new EventLoopWatchdog(marker, 9_000);
  private long cpuNanos;

  @Test
  void endlessComputationBlamesItsJobAtTheTimeout() {
    assertThat(detectHang(8, 100)).isFalse();
    assertThat(detectHang(2, 100)).isTrue();
    assertThat(watchdog.findBlamedJob()).contains(JOB);
  }

  @Test
  void blockedThreadBlamesNoJobAtTheTimeout() {
    assertThat(detectHang(10, 0)).isTrue();
    assertThat(watchdog.findBlamedJob()).isEmpty();
  }

  @Test
  void threeSecondsOfComputationOnABusyMachineAreNoHang() {
    assertThat(detectHang(20, 15)).isFalse();
  }

  @Test
  void pollingLoopIsAHangAfterFiveTimeouts() {
    assertThat(detectHang(45, 1)).isTrue();
  }

  @Test
  void eachRecoveredJobHasItsOwnTimeout() {
    for (int jobIndex = 0; jobIndex < 10; jobIndex++) {
      marker.endStep();
      assertThat(detectHang(2, 100)).isFalse();
    }
  }

  private boolean detectHang(int secondCount, int cpuPercent) {
    for (int tick = 0; tick < 10 * secondCount; tick++) {
      cpuNanos += cpuPercent * 1_000_000L;
      if (marker.runMarked(JOB, () -> watchdog.recordTick(() -> cpuNanos))) {
        return true;
      }
    }
    return false;
  }
}
