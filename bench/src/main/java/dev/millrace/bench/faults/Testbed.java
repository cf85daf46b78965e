package dev.millrace.bench.faults;

import dev.millrace.bench.support.Checkout;
import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.client.ClusterAddress;
import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.DatasetWriter;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.generate.RowSummary;
import dev.millrace.cli.run.ProgramOptions;
import dev.millrace.cli.submit.LocalArtifact;
import dev.millrace.cli.submit.PreparedProgram;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.coordinator.http.api.JobSubmission.ArtifactReference;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.support.FileTrees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine;

/** A cluster of real processes with generated inputs, on which jobs are run and verified. */
final class Testbed implements AutoCloseable {
  private static final long WAIT_MILLIS = 10_000;

  /** A generated input, and the job's output for it as computed without the engine. */
  record Input(StoragePath path, long byteCount, long eventCount, RowSummary expectedOutput) {}

  /** One job's options. */
  record JobSpec(
      Input input,
      int roundCount,
      long splitBytes,
      int reducerCount,
      int priority,
      boolean hasBackups) {}

  record SubmittedJob(String id, JobSpec spec) {}

  private final FileSystem storage = new RoutingStorage();
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final List<ArtifactReference> artifacts = new ArrayList<>();
  private final Path directory;
  private final WeightedJob job;
  private final PreparedProgram program;
  private final TestCluster cluster;
  private final ApiClient administrator;

  Testbed(Path parentDirectory, ClusterSpec spec, WeightedJob job) throws Exception {
    this.job = job;
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "millrace-bench")
            .toRealPath();
    program =
        CommandLine.populateCommand(
                new ProgramOptions(), Checkout.resolvePath("bench/jobs/" + job.fileName).toString())
            .prepareProgram(directory);
    cluster = new TestCluster(directory, spec);
    administrator = createClient(Files.readString(cluster.getClient().getTokenFile()).strip());
  }

  TestCluster getCluster() {
    return cluster;
  }

  ApiClient getAdministrator() {
    return administrator;
  }

  ApiClient createUser(String name) {
    return createClient(
        cluster
            .getClient()
            .runCommand("token", "issue", name, "--json")
            .requireSuccess()
            .parseJson()
            .path("token")
            .asText());
  }

  private ApiClient createClient(String token) {
    List<URI> urls = cluster.getClient().getUrls().stream().map(URI::create).toList();
    return new ApiClient(new ClusterAddress(urls, token, null), Duration.ofMinutes(1));
  }

  Input generateInput(long approximateBytes, int fileCount, long seed) throws IOException {
    Dataset dataset =
        new Dataset(
            fileCount,
            Dataset.computeEventsPerFile(approximateBytes, fileCount),
            Dataset.DEFAULT_CAMPAIGN_COUNT,
            Dataset.DEFAULT_SKEW,
            seed);
    Path path = directory.resolve("input-" + nextIndex.getAndIncrement());
    new DatasetWriter(dataset, EventFormat.TSV, storage).writeFiles(StoragePath.of(path), false);
    long byteCount =
        FileTrees.listFiles(path).stream().mapToLong(file -> file.toFile().length()).sum();
    return new Input(
        StoragePath.of(path),
        byteCount,
        fileCount * dataset.eventsPerFile(),
        job.computeExpectedOutput(dataset));
  }

  SubmittedJob submitJob(ApiClient user, String name, JobSpec spec) throws IOException {
    if (artifacts.isEmpty()) {
      for (LocalArtifact file : program.artifacts()) {
        artifacts.add(
            new ArtifactReference(
                file.name(),
                user.uploadArtifact(file.path()),
                Files.size(file.path()),
                file.executable()));
      }
    }
    String id = name + "-" + nextIndex.getAndIncrement();
    user.submitJob(
        new JobSubmission(
            id,
            name,
            new JobSubmission.Program(
                program.settings(),
                Map.of("rounds", Integer.toString(spec.roundCount())),
                artifacts),
            List.of(spec.input().path().toString()),
            resolveOutput(id).toString(),
            spec.reducerCount(),
            spec.splitBytes(),
            spec.priority(),
            null,
            spec.hasBackups(),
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
    return new SubmittedJob(id, spec);
  }

  JobStatus awaitCommit(SubmittedJob submitted) throws IOException {
    JobStatus status;
    do {
      status = administrator.awaitJob(submitted.id(), WAIT_MILLIS);
    } while (!status.summary().state().isTerminal());
    if (status.summary().state() != JobState.COMMITTED) {
      throw new IOException("the job failed: " + status.summary());
    }
    return status;
  }

  void verifyAndDeleteOutput(SubmittedJob submitted) throws IOException {
    RowSummary actual =
        RowSummary.summarizeDirectory(storage, resolveOutput(submitted.id()), job.keyFieldCount);
    RowSummary expected = submitted.spec().input().expectedOutput();
    if (!actual.equals(expected)) {
      throw new IOException(
          "the output of " + submitted.id() + " is " + actual + ", expected " + expected);
    }
    storage.deleteRecursively(resolveOutput(submitted.id()));
  }

  private StoragePath resolveOutput(String jobId) {
    return StoragePath.of(directory.resolve("output").resolve(jobId));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    storage.deleteRecursively(StoragePath.of(directory));
  }
}
