package dev.millrace.systemtests.client;

import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.ClusterMetrics;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.coordinator.http.api.Json;
import dev.millrace.protocol.security.ClusterCertificate;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's command line and status routes. A {@code find} method asks each coordinator at most
 * once; the other queries wait until a leader answers.
 */
public final class ClusterClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final List<String> urls;
  private final Path tokenFile;
  private final String token;
  private final List<String> clusterOptions;
  private final HttpClient http;
  private volatile int leaderIndex;

  public ClusterClient(List<String> urls, Path tokenFile, @Nullable Path certificateFile)
      throws IOException {
    this.urls = urls;
    this.tokenFile = tokenFile;
    token = Files.readString(tokenFile).strip();
    clusterOptions =
        Cli.flattenArguments(
            "--cluster",
            String.join(",", urls),
            "--token-file",
            tokenFile,
            certificateFile == null ? List.of() : List.of("--certificate", certificateFile));
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (certificateFile != null) {
      builder.sslContext(ClusterCertificate.createPinnedContext(certificateFile));
    }
    http = builder.build();
  }

  public List<String> getUrls() {
    return urls;
  }

  public Path getTokenFile() {
    return tokenFile;
  }

  /** Runs a command against this cluster; see {@link Cli#runCommand}. */
  public CommandResult runCommand(Object... arguments) {
    return Cli.runCommand(Arrays.asList(arguments), clusterOptions);
  }

  public ProcessBuilder buildProcess(Object... arguments) {
    return Cli.buildProcess(Arrays.asList(arguments), clusterOptions);
  }

  public Optional<JobStatus> findStatus(String jobId) {
    return queryLeader("/jobs/" + jobId, JobStatus.class);
  }

  public JobStatus getStatus(String jobId) {
    return Polling.waitFor("job " + jobId + " has a status", () -> findStatus(jobId));
  }

  public Optional<List<AttemptView>> findAttempts(String jobId) {
    return queryLeader("/jobs/" + jobId + "/attempts", AttemptView[].class).map(Arrays::asList);
  }

  public List<AttemptView> listAttempts(String jobId) {
    return Polling.waitFor("the attempts of " + jobId + " are listed", () -> findAttempts(jobId));
  }

  public Optional<List<WorkerView>> findWorkers() {
    return queryLeader("/workers", WorkerView[].class).map(Arrays::asList);
  }

  public Optional<WorkerView> findWorker(String workerId) {
    return findWorkers().orElse(List.of()).stream()
        .filter(worker -> worker.id().equals(workerId))
        .findFirst();
  }

  public Optional<ClusterMetrics> findMetrics() {
    return queryLeader("/cluster", ClusterMetrics.class);
  }

  public ClusterMetrics getMetrics() {
    return Polling.waitFor("a leader answers", this::findMetrics);
  }

  /** Submits a job to the leader, without the checks of the command line. */
  public HttpResponse<String> postSubmission(String json) throws IOException, InterruptedException {
    var _ = getMetrics(); // Finds the leader.
    return http.send(
        HttpRequest.newBuilder(URI.create(urls.get(leaderIndex) + "/api/v1/jobs"))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(json))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Returns the index of the URL that last answered a query. */
  public int getLastLeaderIndex() {
    return leaderIndex;
  }

  private <T> Optional<T> queryLeader(String route, Class<T> type) {
    int firstIndex = leaderIndex;
    for (int i = 0; i < urls.size(); i++) {
      int index = (firstIndex + i) % urls.size();
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(urls.get(index) + "/api/v1" + route))
              .header("Authorization", "Bearer " + token)
              .timeout(REQUEST_TIMEOUT)
              .build();
      try {
        HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() == 200) {
          leaderIndex = index;
          return Optional.of(Json.parse(response.body(), type));
        }
        if (response.statusCode() == 404) {
          return Optional.empty();
        }
      } catch (IOException _) {
        // This coordinator is down or paused; try the next one.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("Interrupted during GET " + route);
      }
    }
    return Optional.empty();
  }
}
