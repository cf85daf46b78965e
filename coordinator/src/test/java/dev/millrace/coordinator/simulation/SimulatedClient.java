package dev.millrace.coordinator.simulation;

import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.storage.StoragePath;
import java.util.List;

/** Submits one job and polls it, through any process that believes that it leads. */
final class SimulatedClient {
  private final Simulation simulation;
  private final EventLoop loop;
  private final SimulatedJob job;
  private Caller caller;
  private final double cancelRate;
  private final double occupyOutputRate;
  private boolean accepted;
  private Object lastReply;

  SimulatedClient(Simulation simulation, SimulatedJob job) {
    this.simulation = simulation;
    this.job = job;
    loop = simulation.loop;
    caller = new Caller("user" + loop.random.nextInt(2), false, 9);
    cancelRate = loop.drawBoolean(0.15) ? 0.1 : 0;
    occupyOutputRate = loop.drawBoolean(0.15) ? 0.3 : 0;
    loop.scheduleAction(loop.drawMillis(50, 4_000), this::sendNextRequest);
  }

  void setQueue(String name) {
    caller = new Caller(caller.user(), false, caller.maxPriority(), false, List.of(name));
  }

  String describeLastReply() {
    return job.id + ": " + lastReply;
  }

  private void sendNextRequest() {
    loop.scheduleAction(
        job.checker.getOutcome() == null ? loop.drawMillis(50, 800) : 2_000, this::sendNextRequest);
    SimulatedLeader leader = simulation.drawLeader();
    if (leader == null) {
      return;
    }
    Request<JobStatus> request =
        loop.drawBoolean(0.5) ? new Request.GetJob(job.id) : new Request.AwaitJob(job.id, 1_000);
    if (!accepted || loop.drawBoolean(0.05)) {
      request = new Request.SubmitJob(caller, job.request);
    } else if (simulation.faults.isActive()) {
      if (loop.drawBoolean(cancelRate)) {
        job.checker.failureProvoked = true;
        request = new Request.CancelJob(caller, job.id);
      } else if (loop.drawBoolean(0.03)) {
        request = new Request.SetPriority(caller, job.id, loop.random.nextInt(3));
      } else if (loop.drawBoolean(occupyOutputRate)) {
        occupyOutputPath();
      }
    }
    boolean acceptedBefore = accepted;
    leader.sendRequest(request, reply -> onReply(reply, acceptedBefore));
  }

  /** Frees the path again later, so that only the tombstone stops a paused leader's rename. */
  private void occupyOutputPath() {
    if (simulation.files.findNode(job.getOutput()) == null) {
      job.checker.failureProvoked = true;
      simulation.files.createUserFile(job.getOutput(), new byte[0]);
      loop.scheduleAction(loop.drawMillis(500, 10_000), () -> simulation.removeOutput(job));
    }
  }

  private void onOutcome(JobStatus status) {
    job.checker.onOutcomeReported(status, simulation.files);
    if (!job.request.getRequestId().equals(job.id)) {
      simulation.countEvent(
          "reruns " + (status.rerun() == null ? status.summary().state() : status.rerun()));
    }
    if (job.checker.tryStartRerun(status)) {
      accepted = false;
      if (status.badRecordsUri() != null && job.isLastRun()) {
        simulation.files.deleteNode(StoragePath.parse(status.badRecordsUri()));
        simulation.files.syncAll();
        simulation.countEvent("deleted bad records");
      }
    }
  }

  private void onReply(Command reply, boolean acceptedBefore) {
    if (reply instanceof Command.Reply(_, JobStatus status)) {
      lastReply = status.summary();
      // A deposed leader, or a delayed reply, may show an earlier run.
      if (status.requestId().equals(job.request.getRequestId())) {
        accepted = true;
        if (status.summary().state().isTerminal()) {
          onOutcome(status);
        }
      }
    } else if (reply instanceof Command.Reject reject) {
      lastReply = reject;
      Invariant.P3_REPORTS_ARE_FINAL.check(
          !acceptedBefore || reject.reason() != RejectionReason.NOT_FOUND,
          () -> "the accepted " + job.id + " was not found");
    }
  }
}
