package dev.millrace.coordinator.http;

import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.coordinator.core.view.PartitionView;
import java.util.List;
import java.util.Map;

/**
 * Removes from the views of other users' jobs all text that can hold records: errors, heaviest keys
 * and counters.
 */
record JobRedactor(Caller caller) {
  static final String HIDDEN_TEXT = "(visible to the job's owner and administrators)";

  JobSummary redactSummary(JobSummary job) {
    if (caller.canActAs(job.user()) || job.failure() == null) {
      return job;
    }
    return new JobSummary(
        job.id(),
        job.name(),
        job.user(),
        job.priority(),
        job.state(),
        job.progress(),
        job.maps(),
        job.reduces(),
        job.outputUri(),
        job.submitEpochMillis(),
        job.endEpochMillis(),
        job.elapsedMillis(),
        job.deadlineEpochMillis(),
        job.estimatedEndEpochMillis(),
        job.atRisk(),
        job.waitingFor(),
        HIDDEN_TEXT);
  }

  JobStatus redactStatus(JobStatus job) {
    if (caller.canActAs(job.summary().user())) {
      return job;
    }
    PartitionView skewed = job.skewedPartition();
    return new JobStatus(
        redactSummary(job.summary()),
        job.totals(),
        job.attempts(),
        Map.of(),
        job.phaseMillis(),
        job.milestoneMillis(),
        skewed == null ? null : hideKey(skewed),
        job.badRecordsUri(),
        job.warnings(),
        redactAttempts(job.summary(), job.recentFailures()));
  }

  JobReport redactReport(JobReport report) {
    if (caller.canActAs(report.status().summary().user())) {
      return report;
    }
    return new JobReport(
        redactStatus(report.status()),
        report.inputFiles(),
        report.skippedInputUris(),
        report.partitions().stream().map(JobRedactor::hideKey).toList(),
        report.reconciliation());
  }

  List<AttemptView> redactAttempts(JobSummary job, List<AttemptView> attempts) {
    return caller.canActAs(job.user())
        ? attempts
        : attempts.stream().map(JobRedactor::hideMessage).toList();
  }

  private static AttemptView hideMessage(AttemptView attempt) {
    if (attempt.message() == null) {
      return attempt;
    }
    return new AttemptView(
        attempt.kind(),
        attempt.taskIndex(),
        attempt.epoch(),
        attempt.number(),
        attempt.workerId(),
        attempt.reason(),
        attempt.state(),
        attempt.startEpochMillis(),
        attempt.endEpochMillis(),
        attempt.phase(),
        attempt.fetchedMapCount(),
        HIDDEN_TEXT);
  }

  private static PartitionView hideKey(PartitionView partition) {
    return new PartitionView(
        partition.index(),
        partition.fileName(),
        partition.outputBytes(),
        partition.outputRecords(),
        partition.crc32c(),
        partition.shuffleBytes(),
        partition.shuffleRecords(),
        partition.keyCount(),
        HIDDEN_TEXT,
        partition.heaviestKeyRecords());
  }
}
