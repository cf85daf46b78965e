package dev.millrace.bench.compare;

import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.generate.EventGenerator;
import dev.millrace.cli.generate.RowSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Computes the answer of a {@link Query} from the generator's lines, without any engine. */
final class QueryAnswer {
  private final Query query;
  private final Map<String, long[]> totalsByKey = new HashMap<>();
  private RowSummary selectedLines = RowSummary.EMPTY;

  private QueryAnswer(Query query) {
    this.query = query;
  }

  static List<RowSummary> computeSummaries(List<Query> queries, Dataset dataset) {
    var generator = new EventGenerator(dataset);
    List<QueryAnswer> answers = queries.stream().map(QueryAnswer::new).toList();
    IntStream.range(0, dataset.fileCount())
        .parallel()
        .forEach(
            fileIndex -> {
              List<QueryAnswer> fileAnswers = queries.stream().map(QueryAnswer::new).toList();
              generator.generateLines(
                  fileIndex,
                  EventFormat.TSV,
                  line -> {
                    String[] fields = line.split("\t", -1);
                    fields[Query.TIMESTAMP_FIELD] = fields[Query.TIMESTAMP_FIELD].substring(11, 13);
                    long cost = Long.parseLong(fields[Query.COST_FIELD]);
                    fileAnswers.forEach(answer -> answer.addEvent(line, fields, cost));
                  });
              for (int index = 0; index < answers.size(); index++) {
                answers.get(index).addAnswer(fileAnswers.get(index));
              }
            });
    return answers.stream().map(QueryAnswer::summarizeRows).toList();
  }

  private void addEvent(String line, String[] fields, long cost) {
    if (!fields[query.filterField()].startsWith(query.filterPrefix())) {
      return;
    }
    List<Integer> keyFields = query.keyFields();
    if (keyFields.isEmpty()) {
      selectedLines = selectedLines.add(new RowSummary(1, 0, RowSummary.hashRow(line), 0));
      return;
    }
    String key = fields[keyFields.getFirst()];
    for (int index = 1; index < keyFields.size(); index++) {
      key = key + '\t' + fields[keyFields.get(index)];
    }
    addTotals(key, 1, cost);
  }

  private synchronized void addAnswer(QueryAnswer other) {
    selectedLines = selectedLines.add(other.selectedLines);
    other.totalsByKey.forEach((key, totals) -> addTotals(key, totals[0], totals[1]));
  }

  private void addTotals(String key, long eventCount, long cost) {
    long[] totals = totalsByKey.computeIfAbsent(key, _ -> new long[2]);
    totals[0] += eventCount;
    totals[1] += cost;
  }

  private RowSummary summarizeRows() {
    long checksum =
        totalsByKey.entrySet().stream()
            .mapToLong(
                row ->
                    RowSummary.hashRow(
                        row.getKey() + '\t' + row.getValue()[0] + '\t' + row.getValue()[1]))
            .sum();
    return selectedLines.add(new RowSummary(totalsByKey.size(), totalsByKey.size(), checksum, 0));
  }
}
