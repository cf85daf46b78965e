package dev.millrace.engine.streaming;

import dev.millrace.engine.program.PartitionHash;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;

/** Splits each output line of a mapper or combiner into a key and a value. */
final class RecordParser extends LineConsumer {
  private final KeyFields key;
  private final KeyFields partitionKey;
  private final int partitionCount;
  private final RecordSink sink;
  private final RecordBatch batch;

  RecordParser(KeyFields key, KeyFields partitionKey, int partitionCount, RecordSink sink) {
    this.key = key;
    this.partitionKey = partitionKey;
    this.partitionCount = partitionCount;
    this.sink = sink;
    batch = new RecordBatch(partitionCount, 0);
  }

  @Override
  void consumeLine(byte[] bytes, int start, int end) {
    int keyEnd = key.findKeyEnd(bytes, start, end);
    int valueStart = Math.min(keyEnd + 1, end);
    batch.addRecord(bytes, start, keyEnd - start, bytes, valueStart, end - valueStart);
    if (!partitionKey.equals(key)) {
      int length = partitionKey.findKeyEnd(bytes, start, keyEnd) - start;
      batch.setLastPartition(PartitionHash.getPartition(bytes, start, length, partitionCount));
    }
    if (batch.isFull()) {
      flushLines();
    }
  }

  @Override
  void flushLines() {
    batch.flushTo(sink);
  }
}
