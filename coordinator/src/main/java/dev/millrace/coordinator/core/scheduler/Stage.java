package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.WinnerTable;
import dev.millrace.protocol.message.TaskKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** A job's maps, or its reduces. */
final class Stage {
  final Job job;
  final TaskKind kind;
  final WinnerTable winners;

  /** Whether its tasks write map output, as opposed to files of the job's output. */
  final boolean feedsReducers;

  final List<Task> tasks = new ArrayList<>();
  final PendingTasks pending = new PendingTasks();

  /** In start order. */
  final SequencedSet<Attempt> running = new LinkedHashSet<>();

  /** Tasks that have a backup attempt, or wait for one. */
  final Set<Task> backedUpTasks = new HashSet<>();

  final DurationModel durations = new DurationModel();
  // The durations of maps that ran beside their input, and of those that did not.
  final SampleWindow localMillis = new SampleWindow();
  final SampleWindow remoteMillis = new SampleWindow();

  int durableWinnerCount;
  int backupCount;

  Stage(Job job, JobLedger ledger, TaskKind kind) {
    this.job = job;
    this.kind = kind;
    winners = ledger.getWinners(kind);
    feedsReducers = kind != ledger.getOutputKind();
    durableWinnerCount = winners.getWinnerCount();
    for (int index = 0; index < winners.getTaskCount(); index++) {
      tasks.add(
          kind == TaskKind.MAP
              ? new Task(
                  this,
                  index,
                  ledger.getSplitBytes(index),
                  ledger.getPlan().getSplits(index).getHostsList())
              : new Task(this, index, 0, List.of()));
    }
  }
}
