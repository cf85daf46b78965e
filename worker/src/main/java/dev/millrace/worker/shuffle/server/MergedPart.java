package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.CorruptSegmentException;
import dev.millrace.engine.segment.MapOutputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A copy of several small map outputs, ordered by partition and in the format of a response. */
final class MergedPart {
  /** Transposes groups of outputs on one thread, reusing its buffers. */
  static final class Writer {
    private final FileChannel file;
    private final AtomicLong fileLength;
    private byte[] input = new byte[0];
    private byte[] output = new byte[0];

    /** Creates a writer that reserves ranges of {@code file} by advancing {@code fileLength}. */
    Writer(FileChannel file, AtomicLong fileLength) {
      this.file = file;
      this.fileLength = fileLength;
    }

    MergedPart writePart(List<StoredOutput> outputs, int partitionCount) throws IOException {
      int[][] inputOffsets = readOutputs(outputs, partitionCount);
      int[] offsets = new int[partitionCount + 1];
      int position = 0;
      for (int partition = 0; partition < partitionCount; partition++) {
        for (int[] segmentOffsets : inputOffsets) {
          int length = segmentOffsets[partition + 1] - segmentOffsets[partition];
          ResponseWriter.encodeLength(length, output, position);
          System.arraycopy(input, segmentOffsets[partition], output, position + Long.BYTES, length);
          position += Long.BYTES + length;
        }
        offsets[partition + 1] = position;
      }
      long fileOffset = fileLength.getAndAdd(position);
      for (int written = 0; written < position; ) {
        written +=
            file.write(
                ByteBuffer.wrap(output, written, Math.min(WRITE_BYTES, position - written)),
                fileOffset + written);
      }
      return new MergedPart(outputs, file, fileOffset, offsets);
    }

    /** Fills the input buffer, and returns each output's segment offsets in it. */
    private int[][] readOutputs(List<StoredOutput> outputs, int partitionCount) throws IOException {
      int totalBytes = (int) outputs.stream().mapToLong(StoredOutput::getLengthBytes).sum();
      int outputBytes = totalBytes + outputs.size() * partitionCount * Long.BYTES;
      if (input.length < totalBytes || output.length < outputBytes) {
        input = new byte[totalBytes + totalBytes / 8];
        output = new byte[outputBytes + outputBytes / 8];
      }
      int[][] offsets = new int[outputs.size()][partitionCount + 1];
      int position = 0;
      for (int i = 0; i < offsets.length; i++) {
        try (MapOutputFile source = outputs.get(i).openFile()) {
          long[] fileOffsets = source.readSegmentOffsets(0, partitionCount);
          if (source.getPartitionCount() != partitionCount
              || fileOffsets[partitionCount] > outputs.get(i).getLengthBytes()) {
            throw new CorruptSegmentException("a map output has changed");
          }
          for (int partition = 0; partition <= partitionCount; partition++) {
            offsets[i][partition] = position + (int) (fileOffsets[partition] - fileOffsets[0]);
          }
          SegmentWindow.readFully(
              source.getChannel(),
              fileOffsets[0],
              input,
              position,
              offsets[i][partitionCount] - position);
          position = offsets[i][partitionCount];
        }
      }
      return offsets;
    }
  }

  // The JDK keeps a direct buffer of the largest write's size for each thread.
  private static final int WRITE_BYTES = 128 << 10;

  private final List<StoredOutput> outputs;
  private final FileChannel file;
  private final long fileOffset;
  private final int[] offsets;

  private MergedPart(List<StoredOutput> outputs, FileChannel file, long fileOffset, int[] offsets) {
    this.outputs = List.copyOf(outputs);
    this.file = file;
    this.fileOffset = fileOffset;
    this.offsets = offsets;
  }

  List<StoredOutput> getOutputs() {
    return outputs;
  }

  void writeSegments(int partition, ResponseWriter response) throws IOException {
    response.copyBytes(
        file, fileOffset + offsets[partition], offsets[partition + 1] - offsets[partition]);
  }
}
