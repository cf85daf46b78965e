package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.CorruptSegmentException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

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

  /** Reads the segments whose boundaries in {@code file} are {@code fileOffsets}. */
  static SegmentWindow read(FileChannel file, int firstPartition, long[] fileOffsets)
      throws IOException {
    int[] offsets = new int[fileOffsets.length];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = (int) (fileOffsets[i] - fileOffsets[0]);
    }
    ByteBuffer data = ByteBuffer.allocate(offsets[offsets.length - 1]);
    while (data.hasRemaining()) {
      if (file.read(data, fileOffsets[0] + data.position()) < 0) {
        throw new CorruptSegmentException("the map output was truncated");
      }
    }
    return new SegmentWindow(firstPartition, offsets, data.array());
  }

  /** Joins windows of the same partitions. Each partition gets their segments, as in a response. */
  static SegmentWindow merge(List<SegmentWindow> windows) {
    SegmentWindow[] inputs = windows.toArray(SegmentWindow[]::new);
    int[] offsets = new int[inputs[0].offsets.length];
    for (SegmentWindow input : inputs) {
      for (int i = 1; i < offsets.length; i++) {
        offsets[i] += input.offsets[i] + i * Long.BYTES;
      }
    }
    byte[] data = new byte[offsets[offsets.length - 1]];
    int position = 0;
    for (int i = 0; i + 1 < offsets.length; i++) {
      for (SegmentWindow input : inputs) {
        int length = input.offsets[i + 1] - input.offsets[i];
        ResponseWriter.encodeLength(length, data, position);
        System.arraycopy(input.data, input.offsets[i], data, position + Long.BYTES, length);
        position += Long.BYTES + length;
      }
    }
    return new SegmentWindow(inputs[0].firstPartition, offsets, data);
  }

  boolean containsPartition(int partition) {
    return partition >= firstPartition && partition - firstPartition < offsets.length - 1;
  }

  long getMemoryBytes() {
    return data.length + (long) offsets.length * Integer.BYTES;
  }

  /** Like {@link #writeSegment}, for a window that {@link #merge} returned. */
  void writeMergedSegments(int partition, ResponseWriter response) throws IOException {
    int start = offsets[partition - firstPartition];
    response.writeBytes(data, start, offsets[partition - firstPartition + 1] - start);
  }

  void writeSegment(int partition, ResponseWriter response) throws IOException {
    int start = offsets[partition - firstPartition];
    response.writeSegment(data, start, offsets[partition - firstPartition + 1] - start);
  }
}
