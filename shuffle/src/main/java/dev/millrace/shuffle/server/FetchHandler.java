package dev.millrace.shuffle.server;

import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.PartitionGroups;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.transport.Closeables;
import dev.millrace.shuffle.catalog.MergedOutput;
import dev.millrace.shuffle.catalog.ResponsePart;
import dev.millrace.shuffle.catalog.SingleOutput;
import dev.millrace.shuffle.catalog.StoredOutput;
import dev.millrace.shuffle.disk.ChunkLoader;
import dev.millrace.shuffle.segment.CorruptSegmentException;
import dev.millrace.shuffle.segment.LocalShuffleFile;
import dev.millrace.shuffle.segment.PartitionRange;
import dev.millrace.shuffle.segment.SegmentIdentity;
import dev.millrace.shuffle.transport.ShuffleKeys;
import dev.millrace.shuffle.transport.ShuffleLimits;
import dev.millrace.storage.IoErrors;
import java.io.IOException;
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
    RequestedRanges requestedRanges,
    ChunkLoader chunkLoader,
    Predicate<Path> isOnFailedDisk,
    Predicate<Path> isOnHungDisk) {
  private static final Logger LOG = LoggerFactory.getLogger(FetchHandler.class);

  private static final int CHUNK_BYTES = ChunkLoader.MAX_CHUNK_BYTES;

  /** A shorter read takes a disk as long. */
  private static final int MIN_READ_BYTES = 512 << 10;

  /** Returns why an authenticated {@code request} cannot be served, if it cannot. */
  Optional<String> findRefusal(FetchRequest request) {
    PartitionRange range = getRange(request);
    if (range.first() < 0
        || range.count() < 1
        || range.count() > PartitionGroups.MAX_MEMBER_COUNT
        || range.first() > definition.getReducerCount() - range.count()) {
      return Optional.of("cannot serve " + range.count() + " partitions from " + range.first());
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
            : outputs.planResponse(request.getMaps(), request.getPartitionCount());
    outputs.getStatistics().recordRequest();
    requestedRanges.addRange(getRange(request));
    try {
      for (ResponsePart part : plan.parts()) {
        if (part.output() == null) {
          outputs.reportLoss(
              plan.keys().get(part.positions()[0]), "the worker does not have this map output");
        }
        writePart(part, request, response);
      }
    } finally {
      requestedRanges.removeRange(getRange(request));
    }
  }

  private static PartitionRange getRange(FetchRequest request) {
    return new PartitionRange(request.getFirstPartition(), request.getPartitionCount());
  }

  private void writePart(ResponsePart part, FetchRequest request, ResponseWriter response)
      throws IOException {
    StoredOutput output = part.output();
    if (output == null) {
      writeAbsentPart(part, ShuffleLimits.MISSING_OUTPUT_LENGTH, response);
      return;
    }
    LocalShuffleFile file = null;
    long[] offsets;
    try {
      if (isOnHungDisk.test(output.getFile())) {
        throw new IOException("the disk with " + output.getFile() + " does not respond");
      }
      file = LocalShuffleFile.open(output.getFile());
      offsets = locateSegments(file, output, request);
    } catch (IOException e) {
      if (file != null) {
        Closeables.closeQuietly(file);
      }
      handleFailure(part, e, request, response);
      return;
    }
    try (LocalShuffleFile _ = file) {
      response.writePositions(part.positions());
      for (int index = 1; index < offsets.length; index++) {
        response.writeLength(offsets[index] - offsets[index - 1]);
      }
      long end = offsets[offsets.length - 1];
      for (long offset = offsets[0]; offset < end; ) {
        int length = (int) Math.min(end - offset, CHUNK_BYTES - offset % CHUNK_BYTES);
        if (!ChunkLoader.isCached(file.getChannel(), offset, length)) {
          response.flush();
          loadChunk(output.getFile(), file, offset - offset % CHUNK_BYTES, request);
        }
        response.writeRange(file.getChannel(), offset, length);
        offset += length;
      }
      outputs.getStatistics().recordPart(part.positions().length, end - offsets[0]);
    }
  }

  /** Returns the boundaries of the requested segments. */
  private long[] locateSegments(LocalShuffleFile file, StoredOutput output, FetchRequest request)
      throws IOException {
    if (request.getWholeFiles()) {
      return new long[] {0, file.getLength()};
    }
    PartitionRange range = getRange(request);
    if (request.getVerify()) {
      if (!file.getMembers()
          .getIdentity(0)
          .equals(SegmentIdentity.ofMaps(output.getMapIndexes(), 0))) {
        throw new CorruptSegmentException(output.getFile() + " holds the " + file.getMembers());
      }
      file.verifySegments(range, keys.getEncoding(), MapFingerprint::computeTerm);
    }
    return file.readSegmentOffsets(range.first(), range.count());
  }

  /**
   * Reads the part of a chunk that {@code request} and the running requests next to it need. They
   * then share one long read, and little is read for a request that may come too late for it.
   */
  private void loadChunk(Path path, LocalShuffleFile file, long chunkOffset, FetchRequest request)
      throws IOException {
    long start = chunkOffset;
    long end = chunkOffset + CHUNK_BYTES;
    if (!request.getWholeFiles()) {
      PartitionRange shared = requestedRanges.extendRange(getRange(request));
      // A corrupt offset of another partition is left to that partition's request.
      start = Math.clamp(file.readUncheckedOffset(shared.first()), start, end);
      end = Math.clamp(file.readUncheckedOffset(shared.getEnd()), start, end);
    }
    if (end - start < MIN_READ_BYTES / 2) {
      start -= start % MIN_READ_BYTES;
      end = Math.ceilDiv(end, MIN_READ_BYTES) * MIN_READ_BYTES;
    }
    chunkLoader.loadChunk(path, start, (int) (end - start));
    outputs.getStatistics().recordChunkLoad();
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
