package dev.millrace.bench.compare;

import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.generate.EventGenerator;
import dev.millrace.cli.generate.ExpectedTotals;
import dev.millrace.cli.generate.RowSummary;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Computes a workload's answer from the generator, without any engine. */
public final class ExpectedOutput {
  private static final int USER_FIELD_INDEX = 6;

  private ExpectedOutput() {}

  static RowSummary computeSummary(Workload workload, Dataset dataset) {
    return workload == Workload.REGROUP
        ? summarizeRegroup(dataset)
        : ExpectedTotals.computeSummary(dataset);
  }

  public static RowSummary summarizeRegroup(Dataset dataset) {
    var generator = new EventGenerator(dataset);
    Set<Long> userIds = ConcurrentHashMap.newKeySet();
    var checksum = new LongAdder();
    IntStream.range(0, dataset.fileCount())
        .parallel()
        .forEach(
            fileIndex ->
                generator.generateLines(
                    fileIndex,
                    EventFormat.TSV,
                    line -> {
                      String userId = line.split("\t", USER_FIELD_INDEX + 2)[USER_FIELD_INDEX];
                      userIds.add(Long.parseUnsignedLong(userId, 16));
                      checksum.add(RowSummary.hashRow(userId + "\t" + line));
                    }));
    return new RowSummary(
        dataset.fileCount() * dataset.eventsPerFile(), userIds.size(), checksum.sum());
  }
}
