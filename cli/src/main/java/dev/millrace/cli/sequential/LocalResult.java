package dev.millrace.cli.sequential;

import static dev.millrace.cli.support.Formats.formatCount;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.submit.JobFormatter;
import dev.millrace.runtime.sequential.SequentialRunner;
import dev.millrace.runtime.sequential.SequentialRunner.Totals;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a local run. Members are named as in the status of a job on a cluster.
 *
 * @param rows the output of a sample that is printed as JSON
 */
public record LocalResult(
    Summary summary,
    Totals totals,
    Map<String, Long> counters,
    @Nullable String badRecordsUri,
    @Nullable List<String> rows) {
  /** {@code FINISHED} is the success of a sample or replay, which commits nothing. */
  public enum State {
    COMMITTED,
    FINISHED,
    FAILED
  }

  /** How the run ended. */
  public record Summary(
      String name, State state, @Nullable String outputUri, @Nullable String failure) {}

  static LocalResult createFailed(JobDefinition job, String failure) {
    var summary = new Summary(job.program().name(), State.FAILED, job.outputUri(), failure);
    return new LocalResult(summary, Totals.ZERO, Map.of(), null, null);
  }

  static LocalResult createFinished(
      JobDefinition job, SequentialRunner runner, @Nullable List<String> rows) {
    var summary = new Summary(job.program().name(), State.FINISHED, null, null);
    return new LocalResult(summary, runner.getTotals(), runner.sumCounters(), null, rows);
  }

  String formatText() {
    var text =
        new StringBuilder(
            summary.state() == State.COMMITTED
                ? "Committed " + summary.outputUri()
                : "Nothing was committed");
    text.append("\n  input   ").append(formatCount(totals.inputRecords(), "record"));
    text.append("\n  output  ").append(formatCount(totals.outputRecords(), "record"));
    if (totals.badRecords() > 0) {
      text.append("\n  skipped ").append(formatCount(totals.badRecords(), "bad record"));
      text.append(badRecordsUri == null ? "" : ", saved in " + badRecordsUri);
    }
    totals
        .skippedLines()
        .forEach((reason, count) -> text.append("\n  skipped ").append(formatCount(count, reason)));
    JobFormatter.formatFilterCounts(totals.filterCounts())
        .forEach(phrase -> text.append("\n  excluded ").append(phrase));
    counters.forEach(
        (name, value) ->
            text.append("\n  counter ").append(name).append(" = ").append(formatCount(value)));
    return text.append('\n').toString();
  }
}
