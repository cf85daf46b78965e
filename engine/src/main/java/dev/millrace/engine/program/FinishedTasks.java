package dev.millrace.engine.program;

import dev.millrace.api.internal.UnbalancedQuoteException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Combines the tasks of a job that runs in one process, as the coordinator does on a cluster. */
public final class FinishedTasks {
  private final Map<String, BigInteger> counters = new TreeMap<>();
  private final Map<String, CsvEvidence> csvEvidenceByUri = new HashMap<>();

  /**
   * Adds a successful task.
   *
   * @throws TaskFailure if the splits of a file together show a CSV record of several lines
   */
  public void addTask(TaskContext context) {
    context
        .getCounters()
        .forEach((name, value) -> counters.merge(name, BigInteger.valueOf(value), BigInteger::add));
    context.getCsvEvidence().forEach(this::addCsvEvidence);
  }

  /**
   * Returns the sum of each counter, which does not depend on the order of the tasks.
   *
   * @throws TaskFailure if a sum is outside the range of {@code long}
   */
  public Map<String, Long> sumCounters() {
    Map<String, Long> sums = new TreeMap<>();
    counters.forEach(
        (name, sum) -> {
          if (sum.bitLength() >= Long.SIZE) {
            throw TaskFailure.forCounterOverflow(name);
          }
          sums.put(name, sum.longValue());
        });
    return sums;
  }

  private void addCsvEvidence(String uri, CsvEvidence evidence) {
    CsvEvidence merged = csvEvidenceByUri.merge(uri, evidence, CsvEvidence::mergeWith);
    if (merged.isCsv() && merged.fragmentOffset() != null) {
      var cause = new UnbalancedQuoteException("the CSV line at offset " + merged.fragmentOffset());
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB, "Cannot read " + uri + ": " + cause.getMessage(), cause);
    }
  }
}
