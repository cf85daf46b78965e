package dev.millrace.bench.compare;

import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.generate.EventGenerator;
import dev.millrace.cli.generate.ExpectedTotals;
import dev.millrace.cli.generate.RowSummary;
import java.util.regex.Pattern;

/** Computes a workload's answer from the generator, without any engine. */
public final class ExpectedOutput {
  private static final Pattern HOUR = Pattern.compile("T\\d\\d");

  private ExpectedOutput() {}

  static RowSummary computeSummary(ExampleWorkload workload, Dataset dataset) {
    if (workload.hasTypedHour()) {
      return RowSummary.summarizeRows(
          ExpectedTotals.computeRows(dataset).stream()
              .map(row -> HOUR.matcher(row).replaceFirst("$0:00:00Z"))
              .iterator(),
          workload.getKeyFieldCount());
    }
    return workload == ExampleWorkload.REGROUP
        ? summarizeRegroup(dataset)
        : ExpectedTotals.computeSummary(dataset);
  }

  public static RowSummary summarizeRegroup(Dataset dataset) {
    var generator = new EventGenerator(dataset);
    return RegroupSummarizer.summarizeFiles(
        (fileIndex, consumer) -> generator.generateLines(fileIndex, EventFormat.TSV, consumer),
        0,
        dataset.fileCount());
  }
}
