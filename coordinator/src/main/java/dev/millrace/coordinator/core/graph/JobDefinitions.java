package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.JobRequest;

/** Builds what a worker needs to know about a job. */
final class JobDefinitions {
  private JobDefinitions() {}

  static DefineJob.Builder buildDefinition(JobLedger ledger) {
    JobRequest request = ledger.getRequest();
    JobPlan plan = ledger.getPlan();
    return DefineJob.newBuilder()
        .setJob(ledger.getKey())
        .setJobId(request.getJobId())
        .setUser(request.getUser())
        .setProgram(request.getProgram())
        .setMapCount(plan.getSplitsCount())
        .setReducerCount(plan.getReducerCount())
        .setAttemptDirectoryUri(plan.getAttemptDirectoryUri())
        .setShuffleSecret(ledger.getSubmission().getShuffleSecret())
        .setTaskMemoryBytes(request.getTaskMemoryBytes())
        .setMaxBadRecords(request.getMaxBadRecords())
        .setNoProgressTimeoutMillis(request.getNoProgressTimeoutMillis());
  }
}
