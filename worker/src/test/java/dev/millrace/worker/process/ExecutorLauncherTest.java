package dev.millrace.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.ExecutorSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutorLauncherTest {
  @Test
  void aRestartedWorkerReusesNoTemporaryDirectory() {
    var settings = ExecutorSettings.newBuilder().setDataDirectory("/data").build();

    assertThat(new ExecutorLauncher(settings, List.of()).allocateTemporaryDirectory())
        .isNotEqualTo(new ExecutorLauncher(settings, List.of()).allocateTemporaryDirectory());
  }
}
