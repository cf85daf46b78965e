package dev.millrace.bench.compare;

import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Runs concurrent jobs in one Spark session, as {@code peers/spark/src/SparkQueries.java} does. */
final class SparkBacklog {
  private final PeerEngine session;
  private final Map<String, CompletableFuture<String>> repliesByOutput = new ConcurrentHashMap<>();
  private final CompletableFuture<String> exit = new CompletableFuture<>();

  SparkBacklog(List<String> extraOptions, int partitionCount, Path directory) throws IOException {
    List<String> options = new ArrayList<>(List.of("-Dspark.scheduler.mode=FAIR"));
    options.addAll(extraOptions);
    session =
        new Peer("spark", "queries", options)
            .startEngine(List.of(), "-", partitionCount, directory);
    session.waitUntilReady();
    Thread.ofPlatform().daemon().start(this::readReplies);
  }

  /** Runs {@code query}, or a full shuffle if it is null. Thread-safe. */
  void runJob(@Nullable Query query, StoragePath input, StoragePath output, int partitionCount)
      throws IOException {
    String job =
        query == null
            ? "REGROUP"
            : query.style()
                + "\t"
                + query.joinKeyFields(",", String::valueOf)
                + "\t"
                + query.filterField()
                + "\t"
                + query.filterPrefix();
    session.sendRequest(output + "\t" + input + "\t" + partitionCount + "\t" + job);
    CompletableFuture.anyOf(getReply(output.toString()), exit).join();
  }

  void stopSession() throws IOException, InterruptedException {
    session.stopProcesses();
  }

  private CompletableFuture<String> getReply(String output) {
    return repliesByOutput.computeIfAbsent(output, _ -> new CompletableFuture<>());
  }

  private void readReplies() {
    try {
      while (true) {
        String output = session.readReply("done ");
        getReply(output).complete(output);
      }
    } catch (IOException e) {
      exit.completeExceptionally(e);
    }
  }
}
