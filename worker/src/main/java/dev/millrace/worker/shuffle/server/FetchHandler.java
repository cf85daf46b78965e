package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.CorruptSegmentException;
import dev.millrace.engine.segment.MapOutputFile;
import dev.millrace.engine.segment.MapOutputFile.SegmentRange;
import dev.millrace.engine.segment.SegmentIdentity;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.transport.Closeables;
import dev.millrace.storage.IoErrors;
import dev.millrace.worker.disk.ChunkLoader;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.ShuffleLimits;
import dev.millrace.worker.shuffle.catalog.MergedOutput;
import dev.millrace.worker.shuffle.catalog.ResponsePart;
import dev.millrace.worker.shuffle.catalog.SingleOutput;
import dev.millrace.worker.shuffle.catalog.StoredOutput;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one job's requests from its files, with no descriptor between them. Thread-safe. */
record FetchHandler(
    DefineJob definition,
    ShuffleKeys keys,
    JobOutputs outputs,
    ChunkLoader chunkLoader,
    Predicate<Path> isOnFailedDisk) {
  private static final Logger LOG = LoggerFactory.getLogger(FetchHandler.class);

  private static final int MIN_CHUNK_BYTES = 256 << 10;

  /** A disk transfers this much in the time of one seek. */
  private static final int EFFICIENT_CHUNK_BYTES = 1 << 20;

  /** The page cache holds a partly served chunk of each file, so chunks are a small part of it. */
  private static final int MIN_CHUNKS_PER_FILE = 4;

  private record OpenSegment(Path path, MapOutputFile file, SegmentRange range) {}

  /** Returns why an authenticated {@code request} cannot be served, if it cannot. */
  Optional<String> findRefusal(FetchRequest request) {
    long partition = Integer.toUnsignedLong(request.getPartition());
    if (partition >= definition.getReducerCount()) {
      return Optional.of("the job has no partition " + partition);
    }
    if (request.getEncrypted() != keys.isEncrypted()) {
      return Optional.of("only one of the two workers listens on loopback; correct its bind-host");
    }
    return Optional.empty();
  }

  void writeSegments(FetchRequest request, ResponseWriter response) throws IOException {
    JobOutputs.ResponsePlan plan =
        request.getWholeFiles()
            ? outputs.planSingleOutputs(request.getMaps())
            : outputs.planResponse(request.getMaps());
    for (ResponsePart part : plan.parts()) {
      if (part.output() == null) {
        outputs.reportLoss(
            plan.keys().get(part.positions()[0]), "the worker does not have this map output");
      }
      writePart(part, request, response);
    }
  }

  private void writePart(ResponsePart part, FetchRequest request, ResponseWriter response)
      throws IOException {
    StoredOutput output = part.output();
    OpenSegment segment;
    try {
      segment = output == null ? null : openSegment(output, request);
    } catch (IOException e) {
      handleFailure(part, e, request, response);
      return;
    }
    if (segment == null) {
      writeAbsentPart(part, ShuffleLimits.MISSING_OUTPUT_LENGTH, response);
      return;
    }
    try (MapOutputFile _ = segment.file()) {
      response.writePositions(part.positions());
      writeSegment(segment, response);
      outputs.getStatistics().recordSegment(part.positions().length, segment.range().length());
    }
  }

  /** Loads each chunk that is not cached, for the reducers of the neighboring partitions too. */
  private void writeSegment(OpenSegment segment, ResponseWriter response) throws IOException {
    FileChannel channel = segment.file().getChannel();
    int chunkBytes = computeChunkBytes(segment.file());
    long offset = segment.range().offset();
    response.writeLength(segment.range().length());
    for (long end = offset + segment.range().length(); offset < end; ) {
      long chunkOffset = offset - offset % chunkBytes;
      int length = (int) (Math.min(end, chunkOffset + chunkBytes) - offset);
      if (!ChunkLoader.isCached(channel, offset, length)) {
        response.flush();
        chunkLoader.loadChunk(segment.path(), chunkOffset, chunkBytes);
        outputs.getStatistics().recordChunkLoad();
      }
      response.writeRange(channel, offset, length);
      offset += length;
    }
  }

  private static int computeChunkBytes(MapOutputFile file) {
    long blockBytes =
        file.getLength() / file.getPartitionCount() * ShuffleLimits.PARTITIONS_PER_BLOCK;
    long chunkBytes =
        Math.min(
            Math.max(blockBytes, EFFICIENT_CHUNK_BYTES), file.getLength() / MIN_CHUNKS_PER_FILE);
    return Math.clamp(chunkBytes & -MIN_CHUNK_BYTES, MIN_CHUNK_BYTES, ChunkLoader.MAX_CHUNK_BYTES);
  }

  private OpenSegment openSegment(StoredOutput output, FetchRequest request) throws IOException {
    MapOutputFile file = MapOutputFile.open(output.getFile());
    try {
      if (request.getVerify()) {
        file.verifySegment(
            SegmentIdentity.ofMaps(output.getMapIndexes(), request.getPartition()),
            keys.getEncoding());
      }
      return new OpenSegment(
          output.getFile(),
          file,
          request.getWholeFiles()
              ? new SegmentRange(0, file.getLength())
              : file.locateSegment(request.getPartition()));
    } catch (IOException e) {
      Closeables.closeQuietly(file);
      throw e;
    }
  }

  /**
   * Discards an output only if the error shows damage to it or its disk. Any other error, such as a
   * lack of descriptors, fails this request alone, and the coordinator decides if it persists.
   */
  private void handleFailure(
      ResponsePart part, IOException failure, FetchRequest request, ResponseWriter response)
      throws IOException {
    StoredOutput output = Objects.requireNonNull(part.output());
    boolean isDamaged =
        failure instanceof NoSuchFileException
            || failure instanceof CorruptSegmentException
            || isOnFailedDisk.test(output.getFile());
    if (output instanceof MergedOutput merged) {
      if (isDamaged) {
        outputs.rejectOutput(merged);
      }
      for (ResponsePart single : part.splitByMap().toList()) {
        writePart(single, request, response);
      }
    } else if (output instanceof SingleOutput single && isDamaged) {
      outputs.reportLoss(single.getKey(), IoErrors.describeFailure(failure));
      writeAbsentPart(part, ShuffleLimits.MISSING_OUTPUT_LENGTH, response);
    } else {
      LOG.debug("Cannot read an output of job {}", definition.getJobId(), failure);
      writeAbsentPart(part, ShuffleLimits.UNREADABLE_OUTPUT_LENGTH, response);
    }
  }

  private static void writeAbsentPart(ResponsePart part, long length, ResponseWriter response)
      throws IOException {
    response.writePositions(part.positions());
    response.writeLength(length);
  }
}
