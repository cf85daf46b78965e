package dev.millrace.worker.shuffle.server;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.MapAttemptList;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;

/** Identifies a map attempt within its job. */
record OutputKey(int mapIndex, int epoch, int number) {
  static OutputKey of(AttemptId attempt) {
    return new OutputKey(attempt.getTaskIndex(), attempt.getEpoch(), attempt.getNumber());
  }

  /** Parses a serialized {@code MapAttemptList}. */
  static List<OutputKey> parseList(ByteString serialized) throws IOException {
    MapAttemptList list = MapAttemptList.parseFrom(serialized);
    int mapCount = list.getMapIndexesCount();
    if (list.getAttemptEpochsCount() != mapCount || list.getAttemptNumbersCount() != mapCount) {
      throw new ProtocolException("the columns of a MapAttemptList differ in length");
    }
    List<OutputKey> keys = new ArrayList<>(mapCount);
    for (int i = 0; i < mapCount; i++) {
      keys.add(
          new OutputKey(
              list.getMapIndexes(i), list.getAttemptEpochs(i), list.getAttemptNumbers(i)));
    }
    return keys;
  }

  static ByteString serializeList(List<OutputKey> keys) {
    MapAttemptList.Builder list = MapAttemptList.newBuilder();
    for (OutputKey key : keys) {
      list.addMapIndexes(key.mapIndex).addAttemptEpochs(key.epoch).addAttemptNumbers(key.number);
    }
    return list.build().toByteString();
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
