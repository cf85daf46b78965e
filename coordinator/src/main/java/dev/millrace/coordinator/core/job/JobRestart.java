package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.table.StorageResult;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Restarts an undecided job whose results cannot be used. The job gets a new key and a new staging
 * directory, so no earlier result on a worker or in storage belongs to it. Until one log record
 * switches to them, the job is unchanged and the new directory is unowned.
 */
record JobRestart(
    JobDriver driver,
    JobDriver.RestartCause cause,
    InputListings listings,
    StagingCleaner staging,
    LogicalClock clock,
    Supplier<JobKey> keyGenerator,
    BiConsumer<JobKey, JobPlan> onPrepared) {
  static final long MIN_RETRY_DELAY_MILLIS = 500;
  private static final long MAX_RETRY_DELAY_MILLIS = 30_000;

  /** Each call takes a new key, because a staging directory is created only once. */
  void planRestart(long retryDelayMillis) {
    JobSubmitted job = driver.ledger.getSubmission();
    JobKey newKey = keyGenerator.get();
    listings.runListing(
        job.getRequest().getUser(),
        new StorageOperation.PlanRestart(job.getJob(), job.getRequest(), job.getPlan(), newKey),
        result -> {
          if (result instanceof StorageResult.Planned(JobPlan plan) && !driver.hasEnded()) {
            staging.trackStaging(
                newKey,
                job.getRequest().getUser(),
                plan,
                () -> prepareOutput(newKey, plan, retryDelayMillis));
          } else {
            onStepFailed(result, retryDelayMillis);
          }
        });
  }

  private void prepareOutput(JobKey newKey, JobPlan plan, long retryDelayMillis) {
    JobRequest request = driver.ledger.getRequest();
    driver.storage.runQuery(
        new StorageOperation.PrepareOutput(
            driver.ledger.getKey(),
            plan,
            request.getProgram().getSettingsMap(),
            request.getUmask(),
            List.of()),
        result -> {
          if (result instanceof StorageResult.Assembled(String handle, _) && !driver.hasEnded()) {
            onPrepared.accept(newKey, plan.toBuilder().setCommitHandle(handle).build());
          } else {
            staging.sweepStaging(newKey, request.getUser(), plan);
            onStepFailed(result, retryDelayMillis);
          }
        });
  }

  private void onStepFailed(StorageResult result, long retryDelayMillis) {
    if (result instanceof StorageResult.Failed(String message)) {
      driver.endJob(
          "Cannot restart the job after " + cause.description + "; submit it again. " + message);
    } else if (result instanceof StorageResult.Unavailable(String message) && !driver.hasEnded()) {
      driver.restartOutage = message;
      long nextDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
      clock.scheduleTimer(retryDelayMillis, () -> planRestart(nextDelayMillis));
    }
  }
}
