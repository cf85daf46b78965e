package dev.millrace.engine.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.engine.program.FinishedTasks;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.TaskContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The tasks of one {@link JobTester} run, and their accumulated results. */
final class InMemoryRun {
  private final JobProgram program;
  private final int reducerCount;
  private final long maxBadRecords;
  private final Path scratchDirectory;
  private final InMemoryShuffle shuffle = new InMemoryShuffle();
  private final List<List<String>> files = new ArrayList<>();
  private final FinishedTasks finishedTasks = new FinishedTasks();
  private final List<String> badRecords = new ArrayList<>();
  private int splitCount;

  InMemoryRun(JobProgram program, int reducerCount, long maxBadRecords, Path scratchDirectory) {
    this.program = program;
    this.reducerCount = reducerCount;
    this.maxBadRecords = maxBadRecords;
    this.scratchDirectory = scratchDirectory;
  }

  void mapSplit(InputSource input) {
    TaskContext context = createContext(splitCount++);
    if (reducerCount == 0) {
      program.mapToRows(context, input, createFile());
    } else if (program.hasCombiner()) {
      var uncombined = new InMemoryShuffle();
      program.map(context, input, uncombined);
      program.combine(context, uncombined.readPartitions(0, reducerCount), shuffle);
    } else {
      program.map(context, input, shuffle);
    }
    finishedTasks.addTask(context);
  }

  JobResult reducePartitions() {
    for (int partition = 0; partition < reducerCount; partition++) {
      TaskContext context = createContext(partition);
      program.reduce(context, shuffle.readPartitions(partition, partition + 1), createFile());
      finishedTasks.addTask(context);
    }
    return new JobResult(files, finishedTasks.sumCounters(), badRecords);
  }

  private TaskContext createContext(int taskIndex) {
    return new TaskContext(
        taskIndex,
        reducerCount,
        scratchDirectory,
        maxBadRecords - badRecords.size(),
        (_, _, line, _) -> badRecords.add(new String(line, UTF_8)));
  }

  private RowSink createFile() {
    List<String> rows = new ArrayList<>();
    files.add(rows);
    return (bytes, offset, length, _) ->
        rows.addAll(List.of(new String(bytes, offset, length - 1, UTF_8).split("\n", -1)));
  }
}
