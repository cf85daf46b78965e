package dev.millrace.worker.shuffle.server;

import com.google.protobuf.ByteString;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.worker.shuffle.ShuffleKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The map outputs of one job that this worker serves. Thread-safe. */
public final class JobOutputs {
  /** Writes the segments of one or more consecutive maps of a request. */
  private interface ResponseStep {
    void writeSegments(int partition, ResponseWriter response) throws IOException;
  }

  private interface OutputReader {
    void readOutput(StoredOutput output) throws IOException;
  }

  private record ResponsePlan(ByteString maps, List<ResponseStep> steps) {}

  private final DefineJob definition;
  private final ShuffleKeys keys;
  private final ReadAheadBudget budget;
  private final Consumer<OutputLost> lossListener;
  private final OutputMerger merger;
  private final Map<OutputKey, StoredOutput> outputs = new ConcurrentHashMap<>();

  /** Outputs that the coordinator cancelled, or was told are lost. */
  private final Set<OutputKey> removedOutputs = ConcurrentHashMap.newKeySet();

  /** Reducers that start after the last map all send the same list. */
  private volatile ResponsePlan latestPlan = new ResponsePlan(ByteString.empty(), List.of());

  JobOutputs(
      DefineJob definition,
      ShuffleKeys keys,
      ReadAheadBudget budget,
      Consumer<OutputLost> lossListener) {
    this.definition = definition;
    this.keys = keys;
    this.budget = budget;
    this.lossListener = lossListener;
    merger = new OutputMerger(definition.getReducerCount());
  }

  /** Starts serving {@code file}. Does no I/O. */
  public void addOutput(AttemptId attempt, Path file, long lengthBytes) {
    removedOutputs.remove(OutputKey.of(attempt));
    outputs.computeIfAbsent(
        OutputKey.of(attempt), _ -> new StoredOutput(attempt, file, lengthBytes, budget));
  }

  /** Stops serving the output of {@code attempt}. May wait for a read of that file. */
  public void removeOutput(AttemptId attempt) {
    removedOutputs.add(OutputKey.of(attempt));
    StoredOutput output = outputs.remove(OutputKey.of(attempt));
    if (output != null) {
      output.release();
    }
  }

  void removeAllOutputs() {
    merger.close();
    outputs.values().forEach(output -> removeOutput(output.getAttempt()));
  }

  DefineJob getDefinition() {
    return definition;
  }

  ShuffleKeys getKeys() {
    return keys;
  }

  /** Returns why an authenticated {@code request} cannot be served, if it cannot. */
  Optional<String> findRefusal(FetchRequest request) {

    long lastPartition =
        Integer.toUnsignedLong(request.getPartition())
            + Integer.toUnsignedLong(request.getExtraPartitionCount());
    if (lastPartition >= definition.getReducerCount()) {
      return Optional.of("the job has no partition " + lastPartition);
    }
    if (request.getEncrypted() != keys.isEncrypted()) {
      return Optional.of("only one of the two workers listens on loopback; correct its bind-host");
    }
    return Optional.empty();
  }

  void writeSegments(FetchRequest request, ResponseWriter response) throws IOException {
    if (request.getWholeFiles()) {
      for (OutputKey key : OutputKey.parseList(request.getMaps())) {
        readOutput(key, response, output -> output.writeFile(response));
      }
      return;
    }
    if (request.getVerify() || request.getExtraPartitionCount() > 0) {
      for (OutputKey key : OutputKey.parseList(request.getMaps())) {
        writeBlock(key, request, response);
      }
      return;
    }
    ResponsePlan plan = latestPlan;
    if (!plan.maps().equals(request.getMaps())) {
      plan = new ResponsePlan(request.getMaps(), planSteps(OutputKey.parseList(request.getMaps())));
      latestPlan = plan;
    }
    for (ResponseStep step : plan.steps()) {
      step.writeSegments(request.getPartition(), response);
    }
  }

  private List<ResponseStep> planSteps(List<OutputKey> maps) {
    List<StoredOutput> found = new ArrayList<>();
    for (OutputKey key : maps) {
      StoredOutput output = outputs.get(key);
      if (output != null) {
        found.add(output);
      }
    }
    merger.mergeOutputs(found);
    List<ResponseStep> steps = new ArrayList<>();
    for (int i = 0; i < maps.size(); ) {
      MergedPart part =
          found.size() == maps.size() ? merger.findPart(found.subList(i, found.size())) : null;
      if (part != null) {
        steps.add(part::writeSegments);
        i += part.getOutputs().size();
      } else {
        OutputKey key = maps.get(i++);
        steps.add((partition, response) -> writeSegment(key, partition, null, response));
      }
    }
    return steps;
  }

  /** Writes one map's segments of all partitions that {@code request} names. */
  private void writeBlock(OutputKey key, FetchRequest request, ResponseWriter response)
      throws IOException {
    int firstPartition = request.getPartition();
    int partitionCount = request.getExtraPartitionCount() + 1;
    StoredOutput output = request.getVerify() ? null : outputs.get(key);
    SegmentWindow block = output == null ? null : output.readBlock(firstPartition, partitionCount);
    for (int partition = firstPartition; partition < firstPartition + partitionCount; partition++) {
      if (block != null) {
        block.writeSegment(partition, response);
      } else {
        writeSegment(key, partition, request.getVerify() ? keys.getEncoding() : null, response);
      }
    }
  }

  private void writeSegment(
      OutputKey key,
      int partition,
      @Nullable SegmentEncoding verifiedEncoding,
      ResponseWriter response)
      throws IOException {
    readOutput(key, response, output -> output.writeSegment(partition, verifiedEncoding, response));
  }

  private void readOutput(OutputKey key, ResponseWriter response, OutputReader reader)
      throws IOException {
    StoredOutput output = outputs.get(key);
    if (output == null) {
      reportLoss(key, "the worker does not have this map output", response);
      return;
    }
    try {
      reader.readOutput(output);
    } catch (StoredOutput.UnreadableException e) {
      reportLoss(key, String.valueOf(e.getMessage()), response);
    }
  }

  private void reportLoss(OutputKey key, String message, ResponseWriter response)
      throws IOException {
    AttemptId attempt =
        AttemptId.newBuilder()
            .setJob(definition.getJob())
            .setTaskIndex(key.mapIndex())
            .setEpoch(key.epoch())
            .setNumber(key.number())
            .build();
    if (removedOutputs.add(key)) {
      removeOutput(attempt);
      lossListener.accept(OutputLost.newBuilder().setAttempt(attempt).setMessage(message).build());
    }
    response.writeMissingSegment();
  }
}
