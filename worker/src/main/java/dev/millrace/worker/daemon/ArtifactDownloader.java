package dev.millrace.worker.daemon;

import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.ArtifactChunk;
import dev.millrace.protocol.message.ArtifactRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads artifacts from the leader, one chunk at a time. Thread-safe. */
final class ArtifactDownloader {
  private static final Logger LOG = LoggerFactory.getLogger(ArtifactDownloader.class);
  private static final Duration ERROR_RETRY_DELAY = Duration.ofSeconds(1);
  private static final long REPLY_TIMEOUT_SECONDS = 60;

  private record PendingRequest(ArtifactRequest request, CompletableFuture<ArtifactChunk> reply) {}

  private final Consumer<ArtifactRequest> requestSender;
  private final List<PendingRequest> requests = new CopyOnWriteArrayList<>();

  ArtifactDownloader(Consumer<ArtifactRequest> requestSender) {
    this.requestSender = requestSender;
  }

  /** Waits through failovers and storage outages, until the thread is interrupted. */
  void downloadArtifact(Artifact artifact, long firstOffset, OutputStream output)
      throws IOException {
    try {
      for (long offset = firstOffset; offset < artifact.getLength(); ) {
        ArtifactChunk chunk =
            requestChunk(
                ArtifactRequest.newBuilder()
                    .setSha256(artifact.getSha256())
                    .setOffset(offset)
                    .build());
        if (chunk.getData().isEmpty()) {
          LOG.warn("Cannot download {}: {}", artifact.getName(), chunk.getError());
          Thread.sleep(ERROR_RETRY_DELAY);
        }
        chunk.getData().writeTo(output);
        offset += chunk.getData().size();
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("the job has ended");
    }
  }

  void acceptChunk(ArtifactChunk chunk) {
    for (PendingRequest pending : requests) {
      ArtifactRequest request = pending.request();
      if (request.getSha256().equals(chunk.getSha256())
          && request.getOffset() == chunk.getOffset()) {
        pending.reply().complete(chunk);
      }
    }
  }

  /** Repeats the requests that an earlier connection may have lost. */
  void resendRequests() {
    requests.forEach(pending -> requestSender.accept(pending.request()));
  }

  private ArtifactChunk requestChunk(ArtifactRequest request) throws InterruptedException {
    PendingRequest pending = new PendingRequest(request, new CompletableFuture<>());
    requests.add(pending);
    try {
      requestSender.accept(request);
      return pending.reply().get(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException | ExecutionException e) {
      return ArtifactChunk.newBuilder().setError("no coordinator replied").build();
    } finally {
      requests.remove(pending);
    }
  }
}
