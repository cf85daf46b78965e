package dev.millrace.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A nested task stands for a concurrent one. Each reading of the clock advances it by 10 ms. */
@Timeout(60)
final class CompilationGateTest {
  private final AtomicLong clockNanos = new AtomicLong();

  @Test
  void secondTaskWaitsUntilTheCompilerIsIdle() {
    assertThat(measureSecondStart(createGate(Duration.ofMillis(200)), "code"))
        .isBetween(200L, 250L);
  }

  @Test
  void compilerThatStaysBusyDelaysTheSameCodeOnlyOnce() {
    CompilationGate gate = createGate(Duration.ofDays(1));

    assertThat(measureSecondStart(gate, "code")).isBetween(500L, 550L);
    assertThat(measureSecondStart(gate, "code")).isLessThan(50L);
    assertThat(measureSecondStart(gate, "other code")).isBetween(500L, 550L);
  }

  @Test
  void taskThatEndsLetsTheNextOneStart() {
    CompilationGate gate = createGate(Duration.ofDays(1));

    gate.runTask("code", () -> 0);

    assertThat(gate.runTask("code", this::getMillis)).isLessThan(50L);
  }

  private CompilationGate createGate(Duration busyTime) {
    return new CompilationGate(
        () -> clockNanos.addAndGet(10_000_000), () -> clockNanos.get() < busyTime.toNanos());
  }

  private long measureSecondStart(CompilationGate gate, String codeKey) {
    long startMillis = getMillis();
    return gate.runTask(codeKey, () -> gate.runTask(codeKey, this::getMillis)) - startMillis;
  }

  private long getMillis() {
    return clockNanos.get() / 1_000_000;
  }
}
