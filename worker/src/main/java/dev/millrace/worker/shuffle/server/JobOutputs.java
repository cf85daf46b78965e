package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.worker.shuffle.ShuffleKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The map outputs of one job that this worker serves. Thread-safe. */
public final class JobOutputs {
  private record OutputKey(int mapIndex, int epoch, int number) {
    static OutputKey of(AttemptId attempt) {
      return new OutputKey(attempt.getTaskIndex(), attempt.getEpoch(), attempt.getNumber());
    }

    // The generated methods use method handles, which only the optimizing compiler inlines.
    @Override
    public int hashCode() {
      return mapIndex;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof OutputKey key
          && mapIndex == key.mapIndex
          && epoch == key.epoch
          && number == key.number;
    }
  }

  private final DefineJob definition;
  private final ShuffleKeys keys;
  private final ReadAheadBudget budget;
  private final Consumer<OutputLost> lossListener;
  private final Map<OutputKey, StoredOutput> outputs = new ConcurrentHashMap<>();

  JobOutputs(
      DefineJob definition,
      ShuffleKeys keys,
      ReadAheadBudget budget,
      Consumer<OutputLost> lossListener) {
    this.definition = definition;
    this.keys = keys;
    this.budget = budget;
    this.lossListener = lossListener;
  }

  /** Starts serving {@code file}. Does no I/O. */
  public void addOutput(AttemptId attempt, Path file, long lengthBytes) {
    outputs.computeIfAbsent(
        OutputKey.of(attempt), _ -> new StoredOutput(attempt, file, lengthBytes, budget));
  }

  /** Stops serving the output of {@code attempt}. May wait for a read of that file. */
  public void removeOutput(AttemptId attempt) {
    StoredOutput output = outputs.remove(OutputKey.of(attempt));
    if (output != null) {
      output.release();
    }
  }

  void removeAllOutputs() {
    outputs.values().forEach(output -> removeOutput(output.getAttempt()));
  }

  ShuffleKeys getKeys() {
    return keys;
  }

  /** Returns why an authenticated {@code request} cannot be served, if it cannot. */
  Optional<String> findRefusal(FetchRequest request) {
    int mapCount = request.getMapIndexesCount();
    if (request.getAttemptEpochsCount() != mapCount
        || request.getAttemptNumbersCount() != mapCount) {
      return Optional.of("the request's columns differ in length");
    }
    if (request.getPartition() < 0 || request.getPartition() >= definition.getReducerCount()) {
      return Optional.of("the job has no partition " + request.getPartition());
    }
    if (request.getEncrypted() != keys.isEncrypted()) {
      return Optional.of("only one of the two workers listens on loopback; correct its bind-host");
    }
    return Optional.empty();
  }

  void writeSegments(FetchRequest request, ResponseWriter response) throws IOException {
    SegmentEncoding verifiedEncoding = request.getVerify() ? keys.getEncoding() : null;
    for (int i = 0; i < request.getMapIndexesCount(); i++) {
      OutputKey key =
          new OutputKey(
              request.getMapIndexes(i), request.getAttemptEpochs(i), request.getAttemptNumbers(i));
      StoredOutput output = outputs.get(key);
      if (output == null) {
        reportLoss(key, "the worker does not have this map output", response);
        continue;
      }
      try {
        output.writeSegment(request.getPartition(), verifiedEncoding, response);
      } catch (StoredOutput.UnreadableException e) {
        reportLoss(key, String.valueOf(e.getMessage()), response);
      }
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
    removeOutput(attempt);
    lossListener.accept(OutputLost.newBuilder().setAttempt(attempt).setMessage(message).build());
    response.writeMissingSegment();
  }
}
