package dev.millrace.coordinator.server;

import com.google.protobuf.ByteString;
import dev.millrace.coordinator.commit.ArtifactStore;
import dev.millrace.protocol.message.ArtifactChunk;
import dev.millrace.protocol.message.ArtifactRequest;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Serves artifacts in chunks. When many workers ask for one chunk, storage is read once. */
final class ArtifactServer {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final int MAX_CACHED_CHUNKS = 128;
  private static final long CACHE_LIFETIME_MILLIS = 5_000;

  private final ArtifactStore artifacts;
  private final Executor executor;
  private final Consumer<String> lossListener;
  private final LinkedHashMap<ArtifactRequest, CompletableFuture<ArtifactChunk>> cache =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long cacheExpiryMillis;

  /** Passes the SHA-256 of a missing or corrupt artifact to {@code lossListener}. */
  ArtifactServer(ArtifactStore artifacts, Executor executor, Consumer<String> lossListener) {
    this.lossListener = lossListener;

    this.artifacts = artifacts;
    this.executor = executor;
  }

  /** Passes the reply to {@code sender}, now or on a storage thread. */
  void serveChunk(ArtifactRequest request, Consumer<CoordinatorMessage> sender) {
    var _ =
        loadChunk(request)
            .thenAccept(
                chunk ->
                    sender.accept(CoordinatorMessage.newBuilder().setArtifactChunk(chunk).build()));
  }

  private synchronized CompletableFuture<ArtifactChunk> loadChunk(ArtifactRequest request) {
    // The cache must not outlast a chunk's corruption in storage, or its repair.
    if (MonotonicClock.getMillis() >= cacheExpiryMillis) {
      cache.values().removeIf(CompletableFuture::isDone);
      cacheExpiryMillis = MonotonicClock.getMillis() + CACHE_LIFETIME_MILLIS;
    }
    CompletableFuture<ArtifactChunk> chunk = cache.get(request);
    if (chunk == null || (chunk.isDone() && !chunk.join().getError().isEmpty())) {
      chunk = CompletableFuture.supplyAsync(() -> readChunk(request), executor);
      cache.put(request, chunk);
      if (cache.size() > MAX_CACHED_CHUNKS) {
        cache.pollFirstEntry();
      }
    }
    return chunk;
  }

  private ArtifactChunk readChunk(ArtifactRequest request) {
    ArtifactChunk.Builder chunk =
        ArtifactChunk.newBuilder().setSha256(request.getSha256()).setOffset(request.getOffset());
    try {
      String sha256 = request.getSha256();
      // A download starts at 0, and one that fails the worker's check starts there again.
      Optional<FileStatus> file =
          request.getOffset() == 0
              ? artifacts.findIntactArtifact(sha256)
              : artifacts.findArtifact(sha256);
      if (file.isPresent()) {
        try (InputStream input =
            artifacts.openArtifact(file.get(), request.getOffset(), CHUNK_BYTES)) {
          chunk.setData(ByteString.copyFrom(input.readNBytes(CHUNK_BYTES)));
        }
      }
      if (chunk.getData().isEmpty()) {
        lossListener.accept(sha256);
        throw new StorageException("it is missing or corrupt in storage");
      }
    } catch (IOException | RuntimeException e) {
      chunk.setError("Cannot read artifact " + request.getSha256() + ": " + e.getMessage());
    }
    return chunk.build();
  }
}
