package dev.millrace.bench.faults;

/** The faults and the backup setting of a run. */
enum FaultScenario {
  HEALTHY(false, false, true),
  HEALTHY_NO_BACKUPS(false, false, false),
  SLOW(true, false, true),
  SLOW_NO_BACKUPS(true, false, false),
  FAULTS(true, true, true),
  FAULTS_NO_BACKUPS(true, true, false);

  final boolean hasSlowdowns;
  final boolean hasKills;
  final boolean hasBackups;

  FaultScenario(boolean hasSlowdowns, boolean hasKills, boolean hasBackups) {
    this.hasSlowdowns = hasSlowdowns;
    this.hasKills = hasKills;
    this.hasBackups = hasBackups;
  }
}
