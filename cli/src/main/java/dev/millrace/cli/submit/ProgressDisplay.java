package dev.millrace.cli.submit;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.support.Formats;
import dev.millrace.coordinator.core.view.DeadlineState;
import dev.millrace.coordinator.core.view.JobSummary;
import java.io.PrintStream;
import java.util.StringJoiner;

/** Shows a job's progress: redrawn in place on a terminal, and as occasional lines elsewhere. */
final class ProgressDisplay implements AutoCloseable {
  private static final int BAR_WIDTH = 20;
  private static final long MIN_LINE_INTERVAL_MILLIS = 2_000;
  private static final long MAX_LINE_INTERVAL_MILLIS = 60_000;
  private static final String ERASE_BELOW = "\r\033[J";
  private static final String CURSOR_UP = "\033[A";
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";

  private final PrintStream output;
  private final boolean terminal;
  private long nextLineElapsedMillis;

  ProgressDisplay(PrintStream output, boolean terminal) {
    this.output = output;
    this.terminal = terminal;
  }

  /** The launcher sets the property, because Java can test only stdin and stdout for a terminal. */
  static ProgressDisplay createForStandardError() {
    return new ProgressDisplay(System.err, Boolean.getBoolean("millrace.terminal"));
  }

  long getRefreshMillis() {
    return terminal ? 200 : MIN_LINE_INTERVAL_MILLIS;
  }

  void showProgress(JobSummary job) {
    String waitingFor =
        Formats.escapeControlCharacters(requireNonNullElse(job.waitingFor(), ""))
            .replace('\n', ' ');
    String note = waitingFor.isEmpty() ? "" : "  waiting for " + waitingFor;
    if (terminal) {
      int filledWidth = Math.clamp((int) (job.progress() * BAR_WIDTH), 0, BAR_WIDTH);
      String bar = "█".repeat(filledWidth) + "░".repeat(BAR_WIDTH - filledWidth);
      output.print(
          ERASE_BELOW
              + WRAP_OFF
              + bar
              + " "
              + formatCounts(job)
              + "\n"
              + note
              + WRAP_ON
              + CURSOR_UP
              + "\r");
      output.flush();
    } else if (job.elapsedMillis() >= nextLineElapsedMillis) {
      output.println(formatCounts(job) + note);
      nextLineElapsedMillis =
          job.elapsedMillis()
              + Math.clamp(
                  job.elapsedMillis() / 4, MIN_LINE_INTERVAL_MILLIS, MAX_LINE_INTERVAL_MILLIS);
    }
  }

  @Override
  public void close() {
    if (terminal) {
      output.print(ERASE_BELOW);
      output.flush();
    }
  }

  private static String formatCounts(JobSummary job) {
    var line = new StringJoiner("  ");
    line.add(Formats.formatPercent(job.progress()));
    line.add("maps " + JobFormatter.formatTasks(job.maps()));
    line.add("reduces " + JobFormatter.formatTasks(job.reduces()));
    line.add(Formats.formatDuration(job.elapsedMillis()));
    if (job.estimatedEndEpochMillis() != null) {
      long remainingMillis =
          job.estimatedEndEpochMillis() - job.submitEpochMillis() - job.elapsedMillis();
      line.add("about " + Formats.formatDuration(Math.max(0, remainingMillis)) + " left");
    }
    if (job.atRisk()) {
      line.add(
          job.deadlineState() == DeadlineState.MISSED ? "DEADLINE MISSED" : "DEADLINE AT RISK");
    }
    return line.toString();
  }
}
