package dev.millrace.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.AttemptFailure;
import org.junit.jupiter.api.Test;

final class FailuresTest {
  @Test
  void fullHeapHasOneDescriptionWhoeverNoticesIt() {
    assertThat(describeExit("Java heap space"))
        .isEqualTo(describeExit("GC overhead limit exceeded"))
        .isEqualTo(describeExit("Java heap space: failed reallocation of scalar replaced objects"));
    assertThat(describeExit("Metaspace").getMessage()).contains("OutOfMemoryError: Metaspace)");
  }

  private static AttemptFailure describeExit(String reason) {
    return Failures.describeExit(
        3, "Terminating due to java.lang.OutOfMemoryError: " + reason + "\n", 1 << 30);
  }
}
