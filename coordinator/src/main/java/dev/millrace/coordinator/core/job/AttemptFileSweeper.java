package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.protocol.AttemptNames;
import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.table.StorageResult;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Deletes the replicas of shuffle files, and the output files of attempts that were lost, or
 * finished without winning. If a lost worker returns with such a result, the assembly finds its
 * file missing, and the task runs again.
 */
record AttemptFileSweeper(StorageSequence storage, Job job) {
  /** Group 1 is the attempt's name. Files of skipped records do not match. */
  private static final Pattern OUTPUT_FILE_NAME =
      Pattern.compile("((?:map|reduce)-\\d+-e\\d+-a\\d+)(?!.*\\.bad$)([-.].*)?");

  /** Tells {@code callback} whether a file was deleted. */
  void sweepFiles(Consumer<Boolean> callback) {
    runSweep(
        List.of(),
        names -> {
          // Only after the listing, so that every attempt that it shows has started.
          List<String> obsoleteNames = selectObsoleteNames(names);
          if (obsoleteNames.isEmpty()) {
            callback.accept(false);
          } else {
            runSweep(
                obsoleteNames,
                foundNames ->
                    callback.accept(!Collections.disjoint(Set.copyOf(foundNames), obsoleteNames)));
          }
        });
  }

  private void runSweep(List<String> obsoleteNames, Consumer<List<String>> callback) {
    storage.runQuery(
        new StorageOperation.SweepAttemptFiles(
            job.getLedger().getKey(), job.getLedger().getPlan(), obsoleteNames),
        result ->
            callback.accept(
                result instanceof StorageResult.AttemptFiles(List<String> names)
                    ? names
                    : List.of()));
  }

  private List<String> selectObsoleteNames(List<String> names) {
    if (job.isRemoved()) {
      return List.of();
    }

    Set<String> liveAttempts = new HashSet<>();
    for (Task task : getOutputStage(job).getTasks()) {
      task.getRunning()
          .forEach(attempt -> liveAttempts.add(AttemptNames.formatName(attempt.getId())));
      Task.UnconfirmedResult unconfirmed = task.getUnconfirmedResult();
      if (unconfirmed != null) {
        liveAttempts.add(AttemptNames.formatName(unconfirmed.attempt().getId()));
      }
      if (task.hasWinner()) {
        liveAttempts.add(AttemptNames.formatName(task.getWinner().getAttempt()));
      }
    }
    return names.stream()
        .filter(
            name -> {
              Matcher output = OUTPUT_FILE_NAME.matcher(name);
              return output.matches()
                  ? !liveAttempts.contains(output.group(1))
                  : name.startsWith(ShuffleFiles.STORAGE_NAME_PREFIX);
            })
        .toList();
  }

  static Stage getOutputStage(Job job) {
    return job.getLedger().getOutputKind() == TaskKind.MAP ? job.getMaps() : job.getReduces();
  }
}
