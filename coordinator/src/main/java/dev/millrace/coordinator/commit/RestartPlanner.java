package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.protocol.log.InputFileSummary;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.ListingScope;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans an active job from its start, on the same pinned input and in a new staging directory. */
record RestartPlanner(Storage storage, StorageOperation.PlanRestart operation, ListingScope scope) {
  JobPlan planRestart() throws StorageException {
    return InputMounts.runIfMounted(storage, operation.plan(), this::buildPlan);
  }

  private JobPlan buildPlan() throws StorageException {
    JobPlan.Builder plan =
        JobPlanner.setStagingPaths(operation.plan().toBuilder(), operation.newKey());
    if (!plan.hasPipeline()) {
      return plan.build();
    }
    if (plan.getPipeline().getFinishedStagesCount() == 0) {
      return plan.setAttemptDirectoryUri(
              PipelineStaging.getAttemptDirectory(
                  plan.build(), 0, plan.getPipeline().getStageNamesCount()))
          .build();
    }
    // The plan has dropped the splits of its finished stages.
    InputManifest manifest = listPinnedInput();
    Set<String> versions = listVersions(manifest.files().stream());
    Set<InputFile> pinnedFiles = new HashSet<>(manifest.files());
    PipelinePlanner planner =
        PipelinePlanner.forRequest(storage, operation.request()).orElseThrow();
    Map<String, InputManifest> inputs = new TreeMap<>();
    Set<String> namesWithNewFiles = new HashSet<>();
    planner
        .pinNamedInputs(manifest, input -> JobComparator.pinInputs(storage, input, scope))
        .forEach(
            (name, listed) -> {
              if (!versions.containsAll(listVersions(listed.files().stream()))) {
                namesWithNewFiles.add(name);
              }
              // Another path of a file that this input has under its pinned path is a new hard
              // link.
              Set<String> foundVersions =
                  listVersions(listed.files().stream().filter(pinnedFiles::contains));
              inputs.put(
                  name,
                  selectFiles(
                      listed,
                      file ->
                          pinnedFiles.contains(file)
                              || (versions.contains(formatVersion(file))
                                  && !foundVersions.contains(formatVersion(file)))));
            });
    if (!new NamedInputComparator(storage, operation.request(), operation.plan(), manifest)
        .areUnchanged(inputs, namesWithNewFiles)) {
      throw new StorageException(
          "A named input may have other files than it had at the submission");
    }
    return planner.planFirstStage(plan.build(), manifest, inputs);
  }

  private InputManifest listPinnedInput() throws StorageException {
    Set<String> uris =
        operation.plan().getPipeline().getInputFilesList().stream()
            .map(InputFileSummary::getUri)
            .collect(Collectors.toSet());
    InputManifest manifest =
        selectFiles(
            JobComparator.pinInputs(storage, operation.request(), scope),
            file -> uris.contains(file.path().toString()));
    if (!JobComparator.computeDigest(manifest).equals(operation.plan().getInputDigest())) {
      throw new StorageException("An input file was changed or deleted after the submission");
    }
    return manifest;
  }

  private static Set<String> listVersions(Stream<InputFile> files) {
    return files.map(RestartPlanner::formatVersion).collect(Collectors.toSet());
  }

  private static InputManifest selectFiles(InputManifest listed, Predicate<InputFile> isPinned) {
    return new InputManifest(
        listed.files().stream().filter(isPinned).toList(), List.of(), listed.blocks());
  }

  /** Omits the path, because two named inputs can reach one file by different links. */
  private static String formatVersion(InputFile file) {
    return file.fileId() + " " + file.length() + " " + file.modificationTimeNanos();
  }
}
