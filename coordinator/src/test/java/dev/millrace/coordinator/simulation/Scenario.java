package dev.millrace.coordinator.simulation;

/**
 * The input of one run.
 *
 * @param randomFaults whether faults are drawn from the seed
 * @param stepFault strikes the coordinator that performs storage step number {@code stepIndex}
 */
record Scenario(
    long seed,
    int workerCount,
    int hostCount,
    boolean randomFaults,
    StepFault stepFault,
    int stepIndex) {
  enum StepFault {
    NONE,
    CRASH,
    PAUSE,
    POWER_LOSS
  }

  /** Most seeds give at most 6 workers; each 1,000th gives 100, and each 50,000th gives 2,000. */
  static Scenario fromSeed(long seed) {
    int workerCount = 1 + Math.floorMod(seed, 6);
    if (seed % 1_000 == 0) {
      workerCount = seed % 50_000 == 0 ? 2_000 : 100;
    }
    return new Scenario(seed, workerCount, workerCount, true, StepFault.NONE, -1);
  }

  /** Puts enough workers on each of 1 to 4 hosts that some are spare. */
  static Scenario withSharedHosts(long seed) {
    int hostCount = 1 + Math.floorMod(seed, 4);
    return new Scenario(seed, 7 * hostCount, hostCount, true, StepFault.NONE, -1);
  }
}
