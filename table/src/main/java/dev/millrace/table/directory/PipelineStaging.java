package dev.millrace.table.directory;

import dev.millrace.protocol.log.FinishedStage;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.PipelinePlan;
import dev.millrace.protocol.message.OverwriteMode;
import dev.millrace.protocol.message.StagedFile;
import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.OutputCommitter.StagePlanner;
import dev.millrace.table.PipelinePlanner;
import dev.millrace.table.StorageResult;
import dev.millrace.table.commit.ContentVerifier;
import dev.millrace.table.commit.FileChecksum;
import dev.millrace.table.commit.OutputCommit;
import dev.millrace.table.commit.OutputListing;
import dev.millrace.table.directory.StagingDirectory.Round;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.pipeline.StageLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The staging directory of a pipeline. Stage N has a {@link StagingDirectory} of its own, {@code
 * stage-N}, whose last round is assembled but never published. After the last stage, the rows of
 * the published stages move into the pipeline's round 0, which commits as that of a single job.
 */
final class PipelineStaging {
  private PipelineStaging() {}

  /**
   * Creates the directories of the pipeline and of all stages, so that no paused leader can create
   * one later. Returns the result of {@link StagingDirectory#create}.
   */
  static String createDirectories(FileSystem storage, JobPlan plan, long nonce)
      throws StorageException {
    int stageCount = plan.getPipeline().getStageNamesCount();
    JobPlan root =
        plan.toBuilder().setAttemptDirectoryUri(getAttemptDirectory(plan, stageCount)).build();
    String identity = new StagingDirectory(storage, root).create(nonce);
    ConcurrentCalls.runForEachIndex(
        StoragePath.parse(plan.getStagingUri()),
        stageCount,
        index -> new StagingDirectory(storage, selectStage(plan, index)).create(nonce));
    return identity;
  }

  static StorageResult assembleOutput(
      FileSystem storage, JobPlan plan, OutputAssembler.Content content, long nonce)
      throws StorageException {
    int index = plan.getPipeline().getFinishedStagesCount();
    if (index == plan.getPipeline().getStageNamesCount()) {
      collectStages(storage, plan);
      return new OutputAssembler(storage, plan, content).assembleOutput(nonce);
    }
    StorageResult result =
        new OutputAssembler(storage, selectStage(plan, index), content).assembleOutput(nonce);
    return result instanceof StorageResult.FilesLost
            && !storage
                .listDirectory(new StagingDirectory(storage, plan).getRound(0).getOutput())
                .isEmpty()
        ? StorageResult.RestartRequired.FILES_MOVED
        : result;
  }

  /** Fails unless {@code output} holds the rows of each stage as that stage left them. */
  static void verifyPublishedStages(PipelinePlan pipeline, OutputListing output)
      throws StorageException {
    for (int index = 0; index < pipeline.getFinishedStagesCount(); index++) {
      FinishedStage stage = pipeline.getFinishedStages(index);
      String name = pipeline.getStageNames(index);
      boolean hasAllFiles =
          listRowFiles(stage).stream()
              .allMatch(file -> output.hasClosedFile(file.getPath(), file.getLength()));
      if (!hasAllFiles
          || !(stage.getRowDigest().isEmpty()
              || stage
                  .getRowDigest()
                  .equals(
                      output.computeDigest(
                          BackfillSettings.getStagePrefix(name, pipeline.getIsBackfill()))))) {
        throw StageLayout.createDamageError(name);
      }
    }
    for (FinishedStage stage : pipeline.getFinishedStagesList()) {
      for (StagedFile file : listRowFiles(stage)) {
        // The NameNode lists no replica of a dead DataNode, which may return with its disk.
        if (!output.hasIntactFile(file.getPath(), file.getLength())) {
          throw new StorageUnavailableException(
              "No live DataNode has an intact replica of a block of the finished file "
                  + file.getPath(),
              null);
        }
      }
    }
  }

  /** Fails if the rows of a stage are corrupt, which their metadata does not show. */
  static void verifyPublishedContent(PipelinePlan pipeline, ContentVerifier output)
      throws StorageException {
    for (int index = 0; index < pipeline.getFinishedStagesCount(); index++) {
      Map<String, FileChecksum> checksumsByPath = new TreeMap<>();
      listRowFiles(pipeline.getFinishedStages(index))
          .forEach(file -> checksumsByPath.put(file.getPath(), OutputAssembler.getChecksum(file)));
      if (!output.listCorruptFiles(checksumsByPath).isEmpty()) {
        throw StageLayout.createDamageError(pipeline.getStageNames(index));
      }
    }
  }

  /**
   * Fails if a finished stage has lost its result or, once they are collected, its rows.
   *
   * @param failure the job's permanent error. If it names a result file, the tasks have found that
   *     file unreadable, whatever its metadata says.
   */
  static void verifyFinishedStages(FileSystem storage, JobPlan plan, String failure)
      throws StorageException {
    PipelinePlan pipeline = plan.getPipeline();
    Optional<Round> round = new StagingDirectory(storage, plan).findRound(0);
    if (round.isEmpty() || OutputCommit.hasStarted(storage, round.get().directory())) {
      return; // The job was deleted or is being committed, so it must not run again.
    }
    if (pipeline.getFinishedStagesCount() == pipeline.getStageNamesCount()) {
      collectStages(storage, plan);
      verifyPublishedStages(pipeline, OutputListing.listOutput(storage, round.get().getOutput()));
      verifyPublishedContent(pipeline, new ContentVerifier(storage, round.get().getOutput()));
    } else {
      for (FinishedStage stage : pipeline.getFinishedStagesList()) {
        PipelinePlanner.locateResult(stage).pinFiles(storage);
        StoragePath records = getRound(stage).getOutput().resolve(StageLayout.RECORD_DIRECTORY);
        if (failure.contains(records.path())) {
          throw new StorageException(failure);
        }
      }
    }
  }

  static StorageResult finishStage(
      FileSystem storage, JobPlan plan, int roundNumber, FinishedStage stage, StagePlanner planner)
      throws StorageException {
    // A job whose staging directory was deleted fails, instead of running again.
    Round round =
        new StagingDirectory(
                storage, selectStage(plan, plan.getPipeline().getFinishedStagesCount()))
            .getRound(roundNumber);
    try {
      return new StorageResult.Planned(
          selectAttemptDirectory(planner.planNextStage(pinStage(storage, round, stage))));
    } catch (StorageException e) {
      if (e instanceof StorageUnavailableException || e.isPermissionDenied()) {
        throw e;
      }
      return new StorageResult.RestartRequired(String.valueOf(e.getMessage()));
    }
  }

  private static FinishedStage pinStage(FileSystem storage, Round round, FinishedStage stage)
      throws StorageException {
    FinishedStage.Builder pinned =
        stage.toBuilder()
            .setDirectoryUri(round.directory().toString())
            .setRecordDigest(
                StageLayout.Result.pinResult(storage, round.getOutput(), stage.getRecordFileCount())
                    .digest());
    if (stage.getPartitionsCount() > 0) {
      StoragePath rows = round.getOutput().resolve(StageLayout.ROW_DIRECTORY);
      pinned.setRowDigest(OutputListing.listOutput(storage, rows).computeDigest());
    }
    if (stage.getTotals().getBadRecords() > 0) {
      pinned.setBadRecordDigest(
          OutputListing.listOutput(storage, round.getBadRecords()).computeDigest());
    }
    return pinned.build();
  }

  /** Sets the attempt directory of the tasks of {@code plan}, which may be a single job's. */
  static JobPlan selectAttemptDirectory(JobPlan plan) {
    return plan.toBuilder()
        .setAttemptDirectoryUri(
            getAttemptDirectory(plan, plan.getPipeline().getFinishedStagesCount()))
        .build();
  }

  /** Returns a stage's attempt directory or, if {@code index} is the stage count, the job's. */
  private static String getAttemptDirectory(JobPlan plan, int index) {
    boolean isStage = index < plan.getPipeline().getStageNamesCount();
    return (isStage ? getStageUri(plan, index) : plan.getStagingUri()) + "/attempts";
  }

  private static Round getRound(FinishedStage stage) {
    return new Round(StoragePath.parse(stage.getDirectoryUri()));
  }

  private static String getStageUri(JobPlan plan, int index) {
    return plan.getStagingUri() + "/stage-" + index;
  }

  private static JobPlan selectStage(JobPlan plan, int index) {
    return JobPlan.newBuilder()
        .setOutputUri(plan.getOutputUri())
        .setOverwrite(OverwriteMode.OVERWRITE_NONE)
        .setStagingUri(getStageUri(plan, index))
        .setAttemptDirectoryUri(getAttemptDirectory(plan, index))
        .build();
  }

  private static void collectStages(FileSystem storage, JobPlan plan) throws StorageException {
    PipelinePlan pipeline = plan.getPipeline();
    Round target = new StagingDirectory(storage, plan).getRound(0);
    for (int index = 0; index < pipeline.getFinishedStagesCount(); index++) {
      FinishedStage stage = pipeline.getFinishedStages(index);
      String name = pipeline.getStageNames(index);
      if (stage.getTotals().getOutputFileCount() > 0) {
        StoragePath rows = getRound(stage).getOutput().resolve(StageLayout.ROW_DIRECTORY);
        StageLayout.moveRows(
            storage,
            rows,
            target.getOutput(),
            BackfillSettings.getStagePrefix(name, pipeline.getIsBackfill()));
      } else if (stage.getIsPublished() && !pipeline.getIsBackfill()) {
        storage.createDirectory(target.getOutput().resolve(name));
      }
      if (stage.getTotals().getBadRecords() > 0) {
        storage.createDirectory(target.getBadRecords());
        storage.syncDirectory(target.directory());
        moveDirectory(
            storage, getRound(stage).getBadRecords(), target.getBadRecords().resolve(name));
        storage.syncDirectory(target.getBadRecords());
        if (!stage
            .getBadRecordDigest()
            .equals(
                OutputListing.listOutput(storage, target.getBadRecords().resolve(name))
                    .computeDigest())) {
          throw StageLayout.createDamageError(name);
        }
      }
    }
  }

  private static void moveDirectory(FileSystem storage, StoragePath source, StoragePath target)
      throws StorageException {
    try {
      storage.publishIfAbsent(source, target);
    } catch (PathNotFoundException | PathExistsException _) {
      // An earlier try, or another leader, has moved it.
    }
  }

  private static List<StagedFile> listRowFiles(FinishedStage stage) {
    return stage.getPartitionsList().stream()
        .flatMap(part -> part.getOutputsList().stream())
        .toList();
  }
}
