package dev.millrace.bench.compare;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.submit.LocalArtifact;
import dev.millrace.cli.submit.PreparedProgram;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.coordinator.http.api.JobSubmission.ArtifactReference;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.pipeline.PipelineGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Uploads and submits a compiled job to a running cluster over HTTP. */
record MillraceEngine(
    ApiClient client,
    List<ProcessHandle> processes,
    PreparedProgram program,
    StoragePath input,
    int reducerCount,
    @Nullable Long splitBytes,
    boolean hasBackups)
    implements Engine {
  private static final long WAIT_MILLIS = 10_000;

  /** Above the default, so that other jobs on the cluster are lower-priority load. */
  private static final int PRIORITY = 5;

  @Override
  public String getName() {
    return hasBackups ? "millrace" : "millrace, backups off";
  }

  @Override
  public double runJob(StoragePath output) throws IOException {
    long startNanos = System.nanoTime();
    JobStatus status = runJob(output, PRIORITY);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.err.println("  " + formatStatus(status));
    return seconds;
  }

  /** Returns the status of the committed job. */
  JobStatus runJob(StoragePath output, int priority) throws IOException {
    String jobId = "bench-" + UUID.randomUUID();
    List<ArtifactReference> artifacts = new ArrayList<>();
    for (LocalArtifact file : program.artifacts()) {
      artifacts.add(
          new ArtifactReference(
              file.name(),
              client.uploadArtifact(file.path()),
              Files.size(file.path()),
              file.executable()));
    }
    Map<String, String> settings = new TreeMap<>(program.settings());
    List<String> inputUris = bindInputs(settings);
    JobStatus status =
        client.submitJob(
            new JobSubmission(
                jobId,
                program.name(),
                new JobSubmission.Program(settings, program.parameters(), artifacts),
                inputUris,
                output.toString(),
                reducerCount,
                splitBytes,
                priority,
                null,
                hasBackups,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null));
    while (!status.summary().state().isTerminal()) {
      status = client.awaitJob(jobId, WAIT_MILLIS);
    }
    if (status.summary().state() != JobState.COMMITTED) {
      throw new IOException("the job failed: " + status.summary());
    }
    return status;
  }

  static String formatStatus(JobStatus status) {
    return status.summary().id()
        + " "
        + status.phaseMillis()
        + " "
        + status.milestoneMillis()
        + " "
        + status.attempts()
        + (status.stages().isEmpty() ? "" : " " + status.stages())
        + " "
        + status.time();
  }

  /** Each input of a pipeline is the subdirectory with its name; the default one is "events". */
  private List<String> bindInputs(Map<String, String> settings) {
    Optional<PipelineGraph> graph = PipelineGraph.fromSettings(settings);
    if (graph.isEmpty()) {
      return List.of(input.toString());
    }
    List<String> uris = new ArrayList<>();
    for (String name : graph.get().listInputNames()) {
      PipelineGraph.bindInput(settings, name, List.of(uris.size()));
      uris.add(
          input.resolve(name.equals(PipelineGraph.DEFAULT_INPUT) ? "events" : name).toString());
    }
    return uris;
  }

  @Override
  public List<ProcessHandle> getProcesses() {
    return processes;
  }
}
