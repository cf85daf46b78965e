package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.CorruptSegmentException;
import dev.millrace.engine.segment.MapOutputFile;
import dev.millrace.engine.segment.MapOutputFile.SegmentRange;
import dev.millrace.engine.segment.SegmentIdentity;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.transport.Closeables;
import dev.millrace.storage.IoErrors;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.ShuffleLimits;
import dev.millrace.worker.shuffle.catalog.MergedOutput;
import dev.millrace.worker.shuffle.catalog.ResponsePart;
import dev.millrace.worker.shuffle.catalog.SingleOutput;
import dev.millrace.worker.shuffle.catalog.StoredOutput;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one job's requests from its files, with no descriptor between them. Thread-safe. */
record FetchHandler(DefineJob definition, ShuffleKeys keys, JobOutputs outputs) {
  private static final Logger LOG = LoggerFactory.getLogger(FetchHandler.class);

  private record OpenSegment(MapOutputFile file, SegmentRange range) {}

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
    try (MapOutputFile file = segment.file()) {
      response.writePositions(part.positions());
      response.writeSegment(file.getChannel(), segment.range().offset(), segment.range().length());
      outputs.getStatistics().recordSegment(part.positions().length, segment.range().length());
    }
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
          file,
          request.getWholeFiles()
              ? new SegmentRange(0, file.readSegmentOffsets(file.getPartitionCount(), 0)[0])
              : file.locateSegment(request.getPartition()));
    } catch (IOException e) {
      Closeables.closeQuietly(file);
      throw e;
    }
  }

  /**
   * Gives up an output only on evidence that it is damaged. Any other error, such as a lack of
   * descriptors, fails this request alone, and the coordinator decides if it persists.
   */
  private void handleFailure(
      ResponsePart part, IOException failure, FetchRequest request, ResponseWriter response)
      throws IOException {
    boolean isDamaged =
        failure instanceof NoSuchFileException || failure instanceof CorruptSegmentException;
    @Nullable StoredOutput output = part.output();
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
