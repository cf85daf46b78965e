package dev.millrace.coordinator.simulation;

/**
 * The input of one run.
 *
 * @param randomFaults whether faults are drawn from the seed
 * @param stepFault strikes the coordinator that performs storage step number {@code stepIndex}
 * @param largeJobs whether jobs have many waves of long maps with large outputs
 * @param contended whether jobs have many more partitions than the cluster has slots, and tasks
 *     that take several slots
 * @param pipelines whether each job is a pipeline of two published stages
 * @param upgrades how nodes change their build while jobs run
 * @param reruns whether clients repeat the IDs of committed jobs, whose hosts may have changed
 * @param lastingFaults which {@link LastingFaults} apply
 * @param manyMaps whether most jobs have enough maps for their outputs to be merged
 */
record Scenario(
    long seed,
    int workerCount,
    int hostCount,
    boolean randomFaults,
    StepFault stepFault,
    int stepIndex,
    boolean largeJobs,
    boolean contended,
    boolean pipelines,
    Upgrades upgrades,
    boolean reruns,
    LastingFaultSet lastingFaults,
    boolean manyMaps) {
  Scenario(
      long seed,
      int workerCount,
      int hostCount,
      boolean randomFaults,
      StepFault stepFault,
      int stepIndex,
      boolean largeJobs) {
    this(
        seed,
        workerCount,
        hostCount,
        randomFaults,
        stepFault,
        stepIndex,
        largeJobs,
        false,
        false,
        Upgrades.NONE,
        false,
        LastingFaultSet.NONE,
        false);
  }

  enum Upgrades {
    NONE,
    OTHER_TASK_CODE,
    SAME_TASK_CODE
  }

  enum LastingFaultSet {
    NONE,
    WITHOUT_HANDOVERS,
    /** Some workers also decommission, or evict their shuffle files to storage. */
    WITH_HANDOVERS
  }

  enum StepFault {
    NONE,
    CRASH,
    PAUSE,
    POWER_LOSS
  }

  Scenario withPipelines() {
    return withFeatures(contended, true, upgrades, reruns);
  }

  Scenario withContention() {
    return withFeatures(true, pipelines, upgrades, reruns);
  }

  Scenario withUpgrades(Upgrades newUpgrades) {
    return withFeatures(contended, pipelines, newUpgrades, reruns);
  }

  Scenario withReruns() {
    return withFeatures(contended, pipelines, upgrades, true);
  }

  private Scenario withFeatures(
      boolean contended, boolean pipelines, Upgrades upgrades, boolean reruns) {
    return new Scenario(
        seed,
        workerCount,
        hostCount,
        randomFaults,
        stepFault,
        stepIndex,
        largeJobs,
        contended,
        pipelines,
        upgrades,
        reruns,
        lastingFaults,
        manyMaps);
  }

  boolean hasLastingFaults() {
    return lastingFaults != LastingFaultSet.NONE;
  }

  /** Multiplies the number of maps, and so the time that one slow worker needs for them. */
  int getMapFactor() {
    return manyMaps ? 60 : largeJobs ? 10 : 1;
  }

  /** Returns how often a client runs its job at most. */
  int getRunCount() {
    return reruns ? 3 : 1;
  }

  /** Most seeds give at most 6 workers; each 1,000th gives 100, and each 50,000th gives 2,000. */
  static Scenario fromSeed(long seed) {
    int workerCount = 1 + Math.floorMod(seed, 6);
    if (seed % 1_000 == 0) {
      workerCount = seed % 50_000 == 0 ? 2_000 : 100;
    }
    return new Scenario(seed, workerCount, workerCount, true, StepFault.NONE, -1, false);
  }

  /** Has 2 to 12 workers. Every other seed has no faults but the lasting ones. */
  static Scenario withLastingFaults(long seed, LastingFaultSet faultSet) {
    int workerCount = 2 + Math.floorMod(seed, 11);
    return new Scenario(
        seed,
        workerCount,
        workerCount,
        seed % 2 == 0,
        StepFault.NONE,
        -1,
        false,
        false,
        false,
        Upgrades.NONE,
        false,
        faultSet,
        false);
  }

  /** Puts several workers on each of 1 to 4 hosts. */
  static Scenario withSharedHosts(long seed) {
    int hostCount = 1 + Math.floorMod(seed, 4);
    return new Scenario(seed, 7 * hostCount, hostCount, true, StepFault.NONE, -1, false);
  }

  static Scenario withMergedFiles(long seed) {
    return new Scenario(
        seed,
        6,
        6,
        true,
        StepFault.NONE,
        -1,
        false,
        false,
        false,
        Upgrades.NONE,
        false,
        LastingFaultSet.NONE,
        true);
  }

  /** Has enough replicas of a size that the scheduler times, spreads and redirects. */
  static Scenario withLargeJobs(long seed) {
    return new Scenario(seed, 8, 8, true, StepFault.NONE, -1, true);
  }
}
