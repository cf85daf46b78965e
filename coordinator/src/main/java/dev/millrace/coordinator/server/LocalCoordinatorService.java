package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.RunSummary;
import dev.millrace.coordinator.core.view.StageView;
import dev.millrace.protocol.message.JobKey;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Passes clients' calls to this process's current leader. */
record LocalCoordinatorService(String coordinatorId, Role role) implements CoordinatorService {

  @Override
  public <T> T call(Request<T> request) {
    return role.awaitLeader().call(request);
  }

  @Override
  public boolean hasArtifact(String user, String sha256) {
    try {
      return role.awaitLeader().getArtifacts().isUsable(user, sha256);
    } catch (IOException | IllegalArgumentException e) {
      throw createRejection(e);
    }
  }

  @Override
  public void storeArtifact(String user, String sha256, InputStream content) {
    try {
      role.awaitLeader().storeArtifact(user, sha256, content);
    } catch (IOException | IllegalArgumentException e) {
      throw createRejection(e);
    }
  }

  @Override
  public List<AttemptLog> readLogs(Caller caller, String jobId) {
    Leader leader = role.awaitLeader();
    List<JobKey> keys = leader.call(new Request.ListJobKeys(caller, jobId));
    List<StageView> stages = leader.call(new Request.GetJob(jobId)).stages();
    List<AttemptLog> logs = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      String stage = index < stages.size() ? stages.get(index).name() : null;
      leader.readTaskLogs(keys.get(index)).forEach(log -> logs.add(log.withStage(stage)));
    }
    return logs;
  }

  @Override
  public List<RunSummary> listRuns(String jobId) {
    try {
      return role.awaitLeader().storeDueReceipts().listRuns(jobId);
    } catch (IOException e) {
      throw createRejection(e);
    }
  }

  @Override
  public JobReport readReceipt(String jobId, long runNumber) {
    try {
      return role.awaitLeader().storeDueReceipts().readReport(jobId, runNumber);
    } catch (IOException e) {
      throw createRejection(e);
    }
  }

  @Override
  public long expireReceipts(long epochMillis) {
    try {
      return role.awaitLeader().getReceipts().expireReceipts(epochMillis);
    } catch (IOException e) {
      throw createRejection(e);
    }
  }

  @Override
  public LogLatency getLogLatency() {
    return role.awaitLeader().getLogLatency();
  }

  @Override
  public boolean mayHaveSuccessor() {
    return role.mayHaveSuccessor();
  }

  @Override
  public Leadership getLeadership() {
    return role.getLeadership(coordinatorId);
  }

  private static RequestRejectedException createRejection(Exception cause) {
    return new RequestRejectedException(
        cause instanceof IOException ? RejectionReason.UNAVAILABLE : RejectionReason.INVALID,
        String.valueOf(cause.getMessage()));
  }
}
