package dev.millrace.coordinator.commit;

import dev.millrace.protocol.log.PipelinePlan;
import dev.millrace.protocol.message.InputRange;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.pipeline.PipelineGraph;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Compares each input of a pipeline with what {@code pipeline} pinned for it. The union of their
 * files is known to be unchanged, but a link can still give one input the files of another.
 */
record NamedInputComparator(JobRequest request, PipelinePlan pipeline, InputManifest union) {
  /**
   * Returns whether all {@code inputs} are known to be unchanged.
   *
   * @param hasNewFiles whether files outside {@code union} were left out of {@code inputs}
   */
  boolean areUnchanged(Map<String, InputManifest> inputs, boolean hasNewFiles) {
    if (pipeline.getInputDigestsCount() > 0) {
      return inputs.entrySet().stream()
          .allMatch(
              input ->
                  JobComparator.computeDigest(input.getValue())
                      .equals(pipeline.getInputDigestsMap().get(input.getKey())));
    }
    // Before version 5 of the log, only the path under which the union lists a file is pinned.
    Set<InputFile> pinnedFiles = new HashSet<>(union.files());
    return inputs.size() == 1
        || inputs.entrySet().stream()
            .allMatch(
                input ->
                    pinnedFiles.containsAll(input.getValue().files())
                        && findPinnedBytes(input.getKey())
                            .map(bytes -> bytes == input.getValue().getTotalBytes())
                            .orElse(!hasNewFiles));
  }

  private Optional<Long> findPinnedBytes(String name) {
    var source = new PipelineGraph.Source(false, name);
    if (pipeline.containsSources(source.toString())) {
      return Optional.of(
          pipeline.getSourcesOrThrow(source.toString()).getSplitsList().stream()
              .flatMap(split -> split.getRangesList().stream())
              .mapToLong(InputRange::getLength)
              .sum());
    }
    List<PipelineGraph.Stage> stages =
        PipelineGraph.fromSettings(request.getProgram().getSettingsMap()).orElseThrow().stages();
    return IntStream.range(0, pipeline.getFinishedStagesCount())
        .filter(index -> stages.get(index).sources().equals(List.of(source)))
        .mapToObj(index -> pipeline.getFinishedStages(index).getTotals().getPlannedInputBytes())
        .findFirst();
  }
}
