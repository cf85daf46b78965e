package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.CorruptSegmentException;
import dev.millrace.engine.segment.MapOutputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** The segments of consecutive partitions of one map output, in memory. Immutable. */
final class SegmentWindow {
  private final int firstPartition;
  private final int[] offsets;
  private final byte[] data;

  private SegmentWindow(int firstPartition, int[] offsets, byte[] data) {
    this.firstPartition = firstPartition;
    this.offsets = offsets;
    this.data = data;
  }

  /** Reads consecutive segments, or returns null if together they exceed {@code maxBytes}. */
  static @Nullable SegmentWindow read(
      MapOutputFile file, int firstPartition, int partitionCount, long maxBytes)
      throws IOException {
    long[] fileOffsets = file.readSegmentOffsets(firstPartition, partitionCount);
    if (fileOffsets[partitionCount] - fileOffsets[0] > maxBytes) {
      return null;
    }
    int[] offsets = new int[fileOffsets.length];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = (int) (fileOffsets[i] - fileOffsets[0]);
    }
    byte[] data = new byte[offsets[offsets.length - 1]];
    readFully(file.getChannel(), fileOffsets[0], data, 0, data.length);
    return new SegmentWindow(firstPartition, offsets, data);
  }

  static void readFully(FileChannel file, long fileOffset, byte[] target, int offset, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, fileOffset + buffer.position() - offset) < 0) {
        throw new CorruptSegmentException("the map output was truncated");
      }
    }
  }

  int getFirstPartition() {
    return firstPartition;
  }

  boolean containsPartition(int partition) {
    return partition >= firstPartition && partition - firstPartition < offsets.length - 1;
  }

  long getMemoryBytes() {
    return data.length + (long) offsets.length * Integer.BYTES;
  }

  void writeSegment(int partition, ResponseWriter response) throws IOException {
    int start = offsets[partition - firstPartition];
    response.writeSegment(data, start, offsets[partition - firstPartition + 1] - start);
  }
}
