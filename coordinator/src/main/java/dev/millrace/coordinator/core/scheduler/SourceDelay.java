package dev.millrace.coordinator.core.scheduler;

/** How much one worker or host has delayed a job's reducers. */
final class SourceDelay {
  final ReportWindow reporters = new ReportWindow();

  /** The time lost, as a mean over the reducers that were fetching. */
  double delayMillis;
}
