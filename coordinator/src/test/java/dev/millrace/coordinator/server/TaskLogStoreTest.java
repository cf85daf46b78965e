package dev.millrace.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.TaskLog;
import org.junit.jupiter.api.Test;

class TaskLogStoreTest {
  private final TaskLogStore store = new TaskLogStore(3_000, 5_000);

  @Test
  void joinsFragmentsBeforeDecoding() {
    ByteString text = ByteString.copyFromUtf8("é");
    appendLog(1, 0, text.substring(0, 1));
    appendLog(1, 0, text.substring(1));
    assertThat(store.readLogs(createKey(1))).extracting(AttemptLog::text).containsExactly("é");
  }

  @Test
  void dropsTheOldestTextOfAJobAndThenTheOldestJob() {
    for (int job = 1; job <= 3; job++) {
      for (int task = 0; task < 10; task++) {
        appendLog(job, task, ByteString.copyFrom(new byte[1_000]));
      }
    }
    assertThat(store.readLogs(createKey(1))).isEmpty();
    assertThat(store.readLogs(createKey(2)))
        .extracting(AttemptLog::taskIndex)
        .containsExactly(8, 9);
  }

  private void appendLog(int job, int taskIndex, ByteString text) {
    store.appendLog(
        TaskLog.newBuilder()
            .setAttempt(AttemptId.newBuilder().setJob(createKey(job)).setTaskIndex(taskIndex))
            .setText(text)
            .build());
  }

  private static JobKey createKey(int job) {
    return JobKey.newBuilder().setLow(job).build();
  }
}
