package dev.millrace.coordinator.server;

import com.google.protobuf.ByteString;
import dev.millrace.coordinator.commit.ArtifactStore;
import dev.millrace.protocol.message.ArtifactChunk;
import dev.millrace.protocol.message.ArtifactRequest;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Serves artifacts in chunks. When many workers ask for one chunk, storage is read once. */
final class ArtifactServer {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final int MAX_CACHED_CHUNKS = 128;

  private final Storage storage;
  private final ArtifactStore artifacts;
  private final Executor executor;
  private final LinkedHashMap<ArtifactRequest, CompletableFuture<ArtifactChunk>> cache =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  ArtifactServer(Storage storage, ArtifactStore artifacts, Executor executor) {
    this.storage = storage;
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
      FileStatus file =
          artifacts
              .findArtifact(request.getSha256())
              .orElseThrow(() -> new StorageException("it is not in storage"));
      try (InputStream input = storage.openFile(file.path(), request.getOffset())) {
        chunk.setData(ByteString.copyFrom(input.readNBytes(CHUNK_BYTES)));
      }
    } catch (IOException | RuntimeException e) {
      chunk.setError("Cannot read artifact " + request.getSha256() + ": " + e.getMessage());
    }
    return chunk.build();
  }
}
