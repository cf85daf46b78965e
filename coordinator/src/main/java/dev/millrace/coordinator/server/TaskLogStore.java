package dev.millrace.coordinator.server;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.TaskLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The most recent output of user code, in bounded memory. Thread-safe. */
final class TaskLogStore {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private static final class JobLogs {
    final Deque<TaskLog> entries = new ArrayDeque<>();
    long sizeBytes;
  }

  private final long maxJobBytes;
  private final long maxTotalBytes;

  /** Ordered by the time of the last append. */
  private final LinkedHashMap<JobKey, JobLogs> jobs = new LinkedHashMap<>();

  private long totalBytes;

  TaskLogStore(long maxJobBytes, long maxTotalBytes) {
    this.maxJobBytes = maxJobBytes;
    this.maxTotalBytes = maxTotalBytes;
  }

  synchronized void appendLog(TaskLog entry) {
    JobKey job = entry.getAttempt().getJob();
    JobLogs logs = Objects.requireNonNullElseGet(jobs.get(job), JobLogs::new);
    jobs.putLast(job, logs);
    totalBytes -= logs.sizeBytes;
    logs.entries.add(entry);
    logs.sizeBytes += estimateBytes(entry);
    while (logs.sizeBytes > maxJobBytes) {
      logs.sizeBytes -= estimateBytes(logs.entries.remove());
    }
    totalBytes += logs.sizeBytes;
    while (totalBytes > maxTotalBytes) {
      deleteLogs(jobs.sequencedKeySet().getFirst());
    }
  }

  synchronized void deleteLogs(JobKey job) {
    JobLogs logs = jobs.remove(job);
    if (logs != null) {
      totalBytes -= logs.sizeBytes;
    }
  }

  List<AttemptLog> readLogs(JobKey job) {
    Map<AttemptId, ByteString> texts = new LinkedHashMap<>();
    for (TaskLog entry : copyEntries(job)) {
      texts.merge(entry.getAttempt(), entry.getText(), ByteString::concat);
    }
    List<AttemptLog> logs = new ArrayList<>();
    texts.forEach(
        (id, text) ->
            logs.add(
                new AttemptLog(
                    id.getKind(),
                    id.getTaskIndex(),
                    id.getEpoch(),
                    id.getNumber(),
                    text.toStringUtf8())));
    return logs;
  }

  private synchronized List<TaskLog> copyEntries(JobKey job) {
    JobLogs logs = jobs.get(job);
    return logs == null ? List.of() : List.copyOf(logs.entries);
  }

  private static long estimateBytes(TaskLog entry) {
    return (long) entry.getText().size() + ENTRY_OVERHEAD_BYTES;
  }
}
