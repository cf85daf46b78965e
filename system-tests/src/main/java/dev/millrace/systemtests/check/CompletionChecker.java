package dev.millrace.systemtests.check;

import dev.millrace.systemtests.history.HistoryEvent.CancelRequested;
import dev.millrace.systemtests.history.HistoryEvent.ClientExited;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.List;
import java.util.function.Consumer;

/** P5: every job ends, and it commits unless it was cancelled or fails deterministically. */
final class CompletionChecker implements Checker {
  @Override
  public String getName() {
    return "P5 completion";
  }

  @Override
  public void checkJob(RecordedJob job, Consumer<String> violations) {
    if (job.findCommitIndex().isPresent()) {
      return;
    }
    List<ClientExited> exits = job.listEvents(ClientExited.class);
    String errorText = exits.isEmpty() ? "" : exits.getLast().errorText();
    boolean mayFail =
        job.getSubmission().expectedOutput() == null
            || !job.listEvents(CancelRequested.class).isEmpty();
    if (!job.isReportedFailed()) {
      violations.accept("had no outcome before the timeout: " + errorText);
    } else if (!mayFail) {
      violations.accept("failed: " + errorText);
    }
  }
}
