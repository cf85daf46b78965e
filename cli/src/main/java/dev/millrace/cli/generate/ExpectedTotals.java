package dev.millrace.cli.generate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Computes the billing rollup of a dataset from the drawn numbers, without reading any file. */
public final class ExpectedTotals {
  private static final int HOURS_PER_DAY = 24;

  private record Totals(long impressionCount, long clickCount, long costMicros) {
    Totals add(Totals other) {
      return new Totals(
          impressionCount + other.impressionCount,
          clickCount + other.clickCount,
          Math.addExact(costMicros, other.costMicros));
    }
  }

  private ExpectedTotals() {}

  /** Returns the sorted rows: campaign_id, hour, impressions, clicks and cost_micros. */
  public static List<String> computeRows(Dataset dataset) {
    var generator = new EventGenerator(dataset);
    Map<Integer, Totals> totalsByKey = new ConcurrentHashMap<>();
    IntStream.range(0, dataset.fileCount())
        .parallel()
        .mapToObj(fileIndex -> sumFile(generator, fileIndex))
        .forEach(
            file -> file.forEach((key, totals) -> totalsByKey.merge(key, totals, Totals::add)));
    return totalsByKey.entrySet().parallelStream()
        .sorted(Map.Entry.comparingByKey())
        .map(entry -> formatRow(entry.getKey(), entry.getValue()))
        .toList();
  }

  public static RowSummary computeSummary(Dataset dataset) {
    return RowSummary.summarizeRows(
        computeRows(dataset).iterator(), RowSummary.ROLLUP_KEY_FIELD_COUNT);
  }

  private static Map<Integer, Totals> sumFile(EventGenerator generator, int fileIndex) {
    Map<Integer, Totals> totalsByKey = new HashMap<>();
    generator.generateFile(
        fileIndex,
        event ->
            totalsByKey.merge(
                event.campaignId * HOURS_PER_DAY + event.getHour(),
                new Totals(event.isClick ? 0 : 1, event.isClick ? 1 : 0, event.costMicros),
                Totals::add));
    return totalsByKey;
  }

  private static String formatRow(int key, Totals totals) {
    var row = new StringBuilder("c");
    EventFormatter.appendDigits(row, key / HOURS_PER_DAY, 7);
    EventFormatter.appendDigits(
        row.append('\t').append(AdEvent.DATE).append('T'), key % HOURS_PER_DAY, 2);
    return row
        + "\t"
        + totals.impressionCount
        + "\t"
        + totals.clickCount
        + "\t"
        + totals.costMicros;
  }
}
