package dev.millrace.runtime.sequential;

import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.sequential.SequentialRunner.Totals;
import dev.millrace.runtime.sequential.SequentialWriter.Directories;
import dev.millrace.runtime.sequential.SequentialWriter.Outcome;
import dev.millrace.runtime.sequential.SequentialWriter.Tasks;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.commit.ContentVerifier;
import dev.millrace.table.commit.FileChecksum;
import dev.millrace.table.commit.OutputListing;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.pipeline.PipelineGraph;
import dev.millrace.table.pipeline.PipelineGraph.Source;
import dev.millrace.table.pipeline.PipelineGraph.Stage;
import dev.millrace.table.pipeline.SpellingMasks;
import dev.millrace.table.pipeline.StageLayout;
import dev.millrace.table.pipeline.StageSizing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The definition of a pipeline's result: run each stage, in order, as a sequential job. */
public final class SequentialPipeline {
  /** What differs between the command line and a unit test. */
  public interface Environment {
    /** Pins the files of a named input. */
    List<InputFile> pinInput(String name) throws IOException;

    /** Divides files into splits, and derives a reducer count from them. */
    Tasks planTasks(List<InputFile> files);

    TaskHost createHost(JobSettings stageSettings) throws IOException;
  }

  private final FileSystem storage;
  private final JobSettings settings;
  private final PipelineGraph graph;
  private final Environment environment;
  private final @Nullable Integer reducerCount;
  private final long maxBadRecords;
  private final Map<Source, Tasks> tasksBySource = new HashMap<>();
  private final Map<String, StageLayout.Result> resultsByStage = new HashMap<>();
  private final Map<String, String> rowDigestsByStage = new TreeMap<>();
  private final Map<String, Map<String, FileChecksum>> rowChecksumsByStage = new HashMap<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private final SpellingMasks spellings = new SpellingMasks();
  private @Nullable List<String> unreadParameters;
  private Totals totals = Totals.ZERO;

  /**
   * Creates a run of the pipeline that {@code settings} describe.
   *
   * @param reducerCount for each stage that sets none; null to derive it from the stage's input
   */
  public SequentialPipeline(
      FileSystem storage,
      JobSettings settings,
      Environment environment,
      @Nullable Integer reducerCount,
      long maxBadRecords) {
    this.storage = storage;
    this.settings = settings;
    this.graph = PipelineGraph.fromSettings(settings.values()).orElseThrow();
    this.environment = environment;
    this.reducerCount = reducerCount;
    this.maxBadRecords = maxBadRecords;
  }

  /**
   * Runs the stages in {@code workDirectory}, and gives each that is published or has skipped
   * records a subdirectory of {@code target}.
   */
  public Outcome runStages(Directories target, StoragePath workDirectory, Path scratchDirectory)
      throws IOException {
    for (String name : graph.listInputNames()) {
      tasksBySource.put(new Source(false, name), environment.planTasks(environment.pinInput(name)));
    }
    storage.createDirectories(target.parts());
    storage.createDirectories(target.badRecords());
    for (Stage stage : graph.stages()) {
      try {
        runStage(stage, target, workDirectory.resolve("stage-" + stage.name()), scratchDirectory);
      } catch (TaskFailure e) {
        throw new TaskFailure(e.getKind(), "Stage " + stage.name() + ": " + e.getMessage(), e);
      }
    }
    OutputListing output = OutputListing.listOutput(storage, target.parts());
    for (Map.Entry<String, String> stage : rowDigestsByStage.entrySet()) {
      String prefix = getOutputPrefix(stage.getKey());
      if (!stage.getValue().equals(output.computeDigest(prefix))
          || !new ContentVerifier(storage, target.parts().resolve(prefix))
              .listCorruptFiles(rowChecksumsByStage.getOrDefault(stage.getKey(), Map.of()))
              .isEmpty()) {
        throw StageLayout.createDamageError(stage.getKey());
      }
    }
    return new Outcome(
        totals, counters, Objects.requireNonNull(unreadParameters), output.computeDigest());
  }

  private void runStage(
      Stage stage, Directories target, StoragePath directory, Path scratchDirectory)
      throws IOException {
    Map<String, String> overrides = new TreeMap<>(stage.settings());
    List<InputSplit> splits = new ArrayList<>();
    int derivedReducerCount = 1;
    for (Source source : stage.sources()) {
      splits.addAll(getTasks(source).splits());
      derivedReducerCount = Math.max(derivedReducerCount, getTasks(source).reducerCount());
    }
    StageLayout.putLeftSplitCount(overrides, getTasks(stage.sources().getFirst()).splits().size());
    for (String name : stage.lookups()) {
      StageLayout.putLookup(overrides, name, Objects.requireNonNull(resultsByStage.get(name)));
    }
    var stageSettings = new JobSettings(PipelineGraph.mergeSettings(settings.values(), overrides));
    var tasks = new Tasks(splits, stage.chooseReducerCount(reducerCount, derivedReducerCount));
    var directories = new Directories(directory, directory.resolve("bad-records"));
    var writer = new SequentialWriter(storage, stageSettings, tasks, directories, scratchDirectory);
    Outcome outcome;
    try (TaskHost host = environment.createHost(stageSettings)) {
      outcome = writer.runJob(host, maxBadRecords - totals.badRecords(), spellings);
    }
    addOutcome(outcome);

    int taskCount = tasks.reducerCount() > 0 ? tasks.reducerCount() : splits.size();
    var result =
        StageLayout.Result.pinResult(
            storage, directory, new StageSettings(stageSettings).keepsResult() ? taskCount : 0);
    resultsByStage.put(stage.name(), result);
    Source source = Source.forStage(stage.name());
    if (graph.isRead(source, 0)) {
      Tasks planned = environment.planTasks(result.pinFiles(storage).files());
      tasksBySource.put(
          source,
          new Tasks(
              planned.splits(),
              StageSizing.deriveReducerCount(
                  stage, writer.countRecords(), planned.reducerCount())));
    }
    StoragePath rows = directory.resolve(StageLayout.ROW_DIRECTORY);
    if (storage.exists(rows)) {
      rowDigestsByStage.put(stage.name(), OutputListing.listOutput(storage, rows).computeDigest());
      rowChecksumsByStage.put(stage.name(), writer.getChecksums(StageLayout.ROW_DIRECTORY + "/"));
      StageLayout.moveRows(storage, rows, target.parts(), getOutputPrefix(stage.name()));
    } else if (stage.isPublished()) {
      storage.createDirectory(target.parts().resolve(getOutputPrefix(stage.name())));
      storage.syncDirectory(target.parts());
    }
    if (outcome.totals().badRecords() > 0) {
      storage.publishIfAbsent(directories.badRecords(), target.badRecords().resolve(stage.name()));
    }
  }

  private String getOutputPrefix(String stageName) {
    return BackfillSettings.getStagePrefix(
        stageName, settings.values().containsKey(BackfillSettings.SETTING));
  }

  private Tasks getTasks(Source source) {
    return Objects.requireNonNull(tasksBySource.get(source));
  }

  private void addOutcome(Outcome stage) {
    unreadParameters = SequentialWriter.intersectNames(unreadParameters, stage.unreadParameters());
    totals = totals.addTotals(stage.totals());
    for (Map.Entry<String, Long> counter : stage.counters().entrySet()) {
      try {
        counters.merge(counter.getKey(), counter.getValue(), Math::addExact);
      } catch (ArithmeticException _) {
        throw TaskFailure.forCounterOverflow(counter.getKey());
      }
    }
  }
}
