package dev.millrace.bench.faults;

import dev.millrace.bench.compare.ExpectedOutput;
import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.ExpectedTotals;
import dev.millrace.cli.generate.RowSummary;

/**
 * The jobs in {@code bench/jobs}. The plain rollup would need hundreds of gigabytes to keep one
 * machine busy for 30 s, so these add arithmetic to each event, which leaves the output unchanged.
 */
enum WeightedJob {
  ROLLUP("WeightedRollup.java", RowSummary.ROLLUP_KEY_FIELD_COUNT),
  REGROUP("WeightedGroupByUser.java", 1);

  private static final int CALIBRATION_ROUND_COUNT = 10_000_000;
  private static final int CALIBRATION_REPETITIONS = 30;

  final String fileName;
  final int keyFieldCount;

  WeightedJob(String fileName, int keyFieldCount) {
    this.fileName = fileName;
    this.keyFieldCount = keyFieldCount;
  }

  RowSummary computeExpectedOutput(Dataset dataset) {
    return switch (this) {
      case ROLLUP -> ExpectedTotals.computeSummary(dataset);
      case REGROUP -> ExpectedOutput.summarizeRegroup(dataset);
    };
  }

  /**
   * Returns the rounds for each event with which {@code eventCount} events take {@code cpuSeconds}.
   */
  static int calibrateRoundCount(double cpuSeconds, long eventCount) {
    long fastestNanos = Long.MAX_VALUE;
    long value = 1;
    // The value never becomes 0; testing it keeps the compiler from removing the inner loop.
    for (int repetition = 0; repetition < CALIBRATION_REPETITIONS && value != 0; repetition++) {
      long startNanos = System.nanoTime();
      for (int i = 0; i < CALIBRATION_ROUND_COUNT; i++) {
        value = (value ^ (value >>> 29)) * 0x9E3779B97F4A7C15L;
      }
      fastestNanos = Math.min(fastestNanos, System.nanoTime() - startNanos);
    }
    return (int) (cpuSeconds * 1e9 / eventCount * CALIBRATION_ROUND_COUNT / fastestNanos);
  }
}
