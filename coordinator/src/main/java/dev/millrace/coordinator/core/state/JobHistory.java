package dev.millrace.coordinator.core.state;

import static java.util.Objects.requireNonNull;

import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.StagingDeleted;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ended jobs, oldest first. */
public final class JobHistory {
  private final SequencedMap<String, JobEnded> jobsById = new LinkedHashMap<>();
  private final Set<String> jobIdsWithStaging = new HashSet<>();
  private long reportRowCount;
  private long addedCount;

  public SequencedMap<String, JobEnded> getJobsById() {
    return Collections.unmodifiableSequencedMap(jobsById);
  }

  public @Nullable JobEnded findJob(String jobId) {
    return jobsById.get(jobId);
  }

  /** Returns whether the job's staging directory may still exist. */
  public boolean hasStaging(String jobId) {
    return jobIdsWithStaging.contains(jobId);
  }

  /** Returns the number of files that all reports list, which determines the history's size. */
  public long getReportRowCount() {
    return reportRowCount;
  }

  /** Returns the number of jobs that this process has added, evicted ones included. */
  public long getAddedCount() {
    return addedCount;
  }

  void addJob(JobEnded job) {
    addedCount++;
    String jobId = job.getSubmission().getRequest().getJobId();
    jobsById.put(jobId, job);
    jobIdsWithStaging.add(jobId);
    reportRowCount += countReportRows(job);
  }

  void markStagingDeleted(String jobId) {
    jobIdsWithStaging.remove(jobId);
  }

  void removeJob(String jobId) {
    reportRowCount -= countReportRows(requireNonNull(jobsById.remove(jobId)));
  }

  void writeSnapshot(Snapshot snapshot) {
    jobsById.forEach(
        (jobId, job) -> {
          snapshot.addRecord(LogRecord.newBuilder().setJobEnded(job));
          if (!hasStaging(jobId)) {
            snapshot.addRecord(
                LogRecord.newBuilder()
                    .setStagingDeleted(StagingDeleted.newBuilder().setJobId(jobId)));
          }
        });
  }

  private static int countReportRows(JobEnded job) {
    return job.getInputFilesCount()
        + job.getPartitionsCount()
        + job.getSubmission().getRequest().getInputUrisCount()
        + job.getSubmission().getPlan().getSkippedInputUrisCount();
  }
}
