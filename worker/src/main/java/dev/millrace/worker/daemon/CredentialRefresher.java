package dev.millrace.worker.daemon;

import dev.millrace.protocol.message.CredentialRequest;
import dev.millrace.protocol.message.JobCredentials;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.concurrent.TimeUnit;

/**
 * Obtains the storage tokens of jobs that have attempts here, if users are isolated. It asks again
 * while they run, which makes the coordinator renew the tokens.
 */
final class CredentialRefresher {
  private static final long RETRY_MILLIS = 500;

  private final CoordinatorLink link;
  private final AttemptQueue attempts;
  private final boolean isolatesUsers;

  CredentialRefresher(CoordinatorLink link, AttemptQueue attempts, boolean isolatesUsers) {
    this.link = link;
    this.attempts = attempts;
    this.isolatesUsers = isolatesUsers;
  }

  void requestIfDue(LocalJob job) {
    if (isolatesUsers && System.nanoTime() - job.nextCredentialRequestNanos >= 0) {
      delayNextRequest(job, RETRY_MILLIS);
      link.send(
          WorkerMessage.newBuilder()
              .setCredentialRequest(
                  CredentialRequest.newBuilder()
                      .setJob(job.getKey())
                      .setJobId(job.definition.getJobId())));
    }
  }

  /** After a failure, attempts continue with earlier tokens, which may still be valid. */
  void acceptReply(LocalJob job, JobCredentials reply) {
    if (!reply.hasFailure()) {
      job.storageTokens = reply.getStorageTokens();
      delayNextRequest(job, reply.getRefreshMillis());
      attempts.getSlots().forEach(Slot::runAttemptIfReady);
    } else if (job.storageTokens == null) {
      attempts.failUnsentAttempts(job, reply.getFailure());
    }
  }

  private static void delayNextRequest(LocalJob job, long millis) {
    job.nextCredentialRequestNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
