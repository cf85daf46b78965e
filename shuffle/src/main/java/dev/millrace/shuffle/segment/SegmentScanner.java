package dev.millrace.shuffle.segment;

import dev.millrace.shuffle.memory.TaskMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads all segments of a {@link ShuffleFile} in partition order. */
public final class SegmentScanner implements Closeable {
  /** Bounds the buffer, the index window and a reader's two blocks, whatever the file. */
  public static final int MAX_MEMORY_BYTES = 200 << 10;

  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int MAX_BUFFER_BYTES = 128 << 10;
  private static final int BUFFERED_SEGMENT_COUNT = 32;
  private static final int WINDOW_SEGMENT_COUNT = 512;

  private final ShuffleFile file;
  private final SegmentIdentity firstIdentity;
  private final int partitionCount;
  private final byte[] buffer;

  /** The window of the index that contains the latest segment. */
  private long[] offsets = {};

  private long bufferOffset;
  private long bufferEnd;
  private int nextPartition;

  /** Reads each segment that fits in the buffer, because a merge may read millions of them. */
  private @Nullable RecordCursor bufferCursor;

  /** Opens the output of one map, or the merged output of several. */
  public SegmentScanner(Path path, int partitionCount) throws IOException {
    file = ShuffleFile.open(path);
    firstIdentity = file.getMembers().getIdentity(0);
    this.partitionCount = partitionCount;
    long meanSegmentBytes = file.getLength() / partitionCount;
    int capacity =
        Math.clamp(BUFFERED_SEGMENT_COUNT * meanSegmentBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    buffer = new byte[capacity + TaskMemory.PADDING_BYTES];
  }

  public ShuffleMembers getMembers() {
    return file.getMembers();
  }

  /** Returns the identity of the segment that was opened last. */
  public SegmentIdentity getIdentity() {
    return firstIdentity.withPartition(nextPartition - 1);
  }

  /**
   * Opens the next segment. The previous one must have been read to its end, with the same
   * arguments.
   */
  public RecordCursor openNextSegment(SegmentCodec codec, int maxFieldBytes) throws IOException {
    int index = nextPartition % WINDOW_SEGMENT_COUNT;
    if (index == 0) {
      offsets =
          file.readSegmentOffsets(
              nextPartition, Math.min(WINDOW_SEGMENT_COUNT, partitionCount - nextPartition));
    }
    nextPartition++;
    long offset = offsets[index];
    long length = offsets[index + 1] - offset;
    int capacity = buffer.length - TaskMemory.PADDING_BYTES;
    if (length > capacity) {
      InputStream input = Channels.newInputStream(file.getChannel().position(offset));
      return new RecordCursor(new BlockReader(codec, getIdentity(), input, length), maxFieldBytes);
    }
    if (offset + length > bufferEnd) {
      bufferOffset = offset;
      bufferEnd = Math.min(offset + capacity, file.getLength());
      file.readFully(offset, ByteBuffer.wrap(buffer, 0, (int) (bufferEnd - offset)));
    }
    int start = (int) (offset - bufferOffset);
    if (bufferCursor == null) {
      bufferCursor =
          new RecordCursor(
              new BlockReader(codec, getIdentity(), buffer, start, (int) length), maxFieldBytes);
    } else {
      bufferCursor.moveToSegment(getIdentity(), start, (int) length);
    }
    return bufferCursor;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
