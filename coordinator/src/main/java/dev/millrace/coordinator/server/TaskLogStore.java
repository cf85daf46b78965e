package dev.millrace.coordinator.server;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.TaskLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The most recent output of user code, in bounded memory. Thread-safe. */
final class TaskLogStore {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private static final class JobLogs {
    // A set, because workers resend fragments after a failover.
    final SequencedSet<TaskLog> entries = new LinkedHashSet<>();
    long sizeBytes;
  }

  private final long maxJobBytes;
  private final long maxTotalBytes;

  /** Ordered by the time of the last append. */
  private final LinkedHashMap<JobKey, JobLogs> jobs = new LinkedHashMap<>();

  private final Set<JobKey> changedJobs = new LinkedHashSet<>();
  private long totalBytes;

  TaskLogStore(long maxJobBytes, long maxTotalBytes) {
    this.maxJobBytes = maxJobBytes;
    this.maxTotalBytes = maxTotalBytes;
  }

  synchronized void appendLog(TaskLog entry) {
    restoreLog(entry);
    markChanged(entry.getAttempt().getJob());
  }

  /** Adds an entry without reporting its job as changed. */
  synchronized void restoreLog(TaskLog entry) {
    JobKey job = entry.getAttempt().getJob();
    JobLogs logs = Objects.requireNonNullElseGet(jobs.get(job), JobLogs::new);
    if (!logs.entries.add(entry)) {
      return;
    }
    jobs.putLast(job, logs);
    totalBytes -= logs.sizeBytes;
    logs.sizeBytes += estimateBytes(entry);
    while (logs.sizeBytes > maxJobBytes) {
      logs.sizeBytes -= estimateBytes(logs.entries.removeFirst());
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
      markChanged(job);
    }
  }

  synchronized void markChanged(JobKey job) {
    changedJobs.add(job);
    notifyAll();
  }

  /**
   * Waits until the logs of some jobs have changed since the previous call, and returns those jobs.
   */
  synchronized List<JobKey> takeChangedJobs() throws InterruptedException {
    while (changedJobs.isEmpty()) {
      wait();
    }
    List<JobKey> taken = List.copyOf(changedJobs);
    changedJobs.clear();
    return taken;
  }

  synchronized boolean hasChangedJobs() {
    return !changedJobs.isEmpty();
  }

  List<AttemptLog> readLogs(JobKey job) {
    Map<AttemptId, SortedMap<Long, ByteString>> fragmentsByAttempt = new LinkedHashMap<>();
    for (TaskLog entry : copyEntries(job)) {
      fragmentsByAttempt
          .computeIfAbsent(entry.getAttempt(), _ -> new TreeMap<>())
          .put(entry.getSequence(), entry.getText());
    }
    List<AttemptLog> logs = new ArrayList<>();
    fragmentsByAttempt.forEach(
        (id, fragments) ->
            logs.add(
                new AttemptLog(
                    id.getKind(),
                    id.getTaskIndex(),
                    id.getEpoch(),
                    id.getNumber(),
                    ByteString.copyFrom(fragments.values()).toStringUtf8(),
                    null)));
    return logs;
  }

  synchronized List<TaskLog> copyEntries(JobKey job) {
    JobLogs logs = jobs.get(job);
    return logs == null ? List.of() : List.copyOf(logs.entries);
  }

  private static long estimateBytes(TaskLog entry) {
    return (long) entry.getText().size() + ENTRY_OVERHEAD_BYTES;
  }
}
