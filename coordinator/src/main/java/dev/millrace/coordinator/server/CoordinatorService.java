package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.event.RequestRejectedException;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.RunSummary;
import java.io.InputStream;
import java.util.List;

/**
 * The blocking, thread-safe interface of a coordinator. Every method but {@link #getLeadership} and
 * {@link #mayHaveSuccessor} can throw {@link NotLeaderException} or {@link
 * RequestRejectedException}.
 */
public interface CoordinatorService {
  /** Passes {@code request} to the state machine and waits for its reply. */
  <T> T call(Request<T> request);

  /** Returns whether the artifact is stored. If so, it stays for at least ten minutes. */
  boolean hasArtifact(String user, String sha256);

  /** Verifies and durably stores an artifact, which stays for at least ten minutes. */
  void storeArtifact(String user, String sha256, InputStream content);

  /**
   * Returns the retained output of the job's attempts, in order of arrival, to its owner or an
   * administrator.
   */
  List<AttemptLog> readLogs(Caller caller, String jobId);

  /** Lists the latest committed runs of a job ID that have a receipt, oldest first. */
  List<RunSummary> listRuns(String jobId);

  JobReport readReceipt(String jobId, long runNumber);

  /** Deletes the receipts of the runs that ended before {@code epochMillis}, and counts them. */
  long expireReceipts(long epochMillis);

  LogLatency getLogLatency();

  Leadership getLeadership();

  /** Returns whether this leader answers requests although its log is stalled. */
  boolean mayHaveSuccessor();
}
