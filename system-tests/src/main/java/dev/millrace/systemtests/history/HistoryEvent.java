package dev.millrace.systemtests.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.millrace.systemtests.probe.Execution;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Something that a client sent or saw. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HistoryEvent {
  /** An event of one job. */
  sealed interface JobEvent extends HistoryEvent {
    String jobId();
  }

  /**
   * A client is about to run the job.
   *
   * @param expectedOutput that of the sequential run; null if the job fails deterministically
   * @param reducerCount R, or 0 for a map-only job
   */
  record JobSubmitted(
      String jobId,
      List<String> arguments,
      int reducerCount,
      @Nullable OutputSnapshot expectedOutput,
      Map<String, Long> expectedCounters)
      implements JobEvent {}

  /** A client is about to cancel the job. */
  record CancelRequested(String jobId) implements JobEvent {}

  /** The client's {@code millrace run} exited. */
  record ClientExited(String jobId, int exitCode, String errorText) implements JobEvent {}

  /** The command line or the HTTP API reported that the job has ended. */
  record OutcomeReported(String jobId, boolean committed, Map<String, Long> counters)
      implements JobEvent {}

  /**
   * The HTTP API reported a committed reduce task. By then no attempt of it had started in an epoch
   * after {@code epoch}, or in that epoch with a number above {@code lastAttemptNumber}.
   */
  record ReduceCommitted(String jobId, int taskIndex, int epoch, int lastAttemptNumber)
      implements JobEvent {}

  /** The job's own code reported that it runs. */
  record TaskExecuted(String jobId, Execution execution) implements JobEvent {}

  /**
   * A reader looked at the output directory.
   *
   * @param startIndex the length of the history when the reader began
   * @param output null if the directory did not exist
   */
  record OutputObserved(String jobId, int startIndex, @Nullable OutputSnapshot output)
      implements JobEvent {}

  /** A fault began while a job was in {@code phase}, as {@code evidence} shows. */
  record FaultInjected(String fault, String target, String phase, String evidence)
      implements HistoryEvent {}

  /** A fault ended. {@code effectObserved} tells whether it had visibly affected the cluster. */
  record FaultHealed(String fault, String target, boolean effectObserved) implements HistoryEvent {}
}
