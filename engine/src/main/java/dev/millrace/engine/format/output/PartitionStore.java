package dev.millrace.engine.format.output;

import dev.millrace.engine.codec.Decoder;
import dev.millrace.engine.codec.EncodedColumn;
import dev.millrace.engine.codec.EncodedRow;
import dev.millrace.engine.program.TaskFailure;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Holds rows by directory, in their order, until the task ends. When the rows in memory reach a
 * limit, all are appended to one scratch file, so any number of directories needs one descriptor.
 */
final class PartitionStore implements AutoCloseable {
  /** Whole rows in the scratch file. */
  private record Extent(long offset, int length, int checksum) {}

  /** Each row is a sequence of columns, and each column its length and its bytes. */
  static final class Partition {
    private final List<Extent> extents = new ArrayList<>();
    private ByteBuffer rows = ByteBuffer.allocate(0);
  }

  private final Path spillPath;
  private final TaskOutput.Limits limits;
  private final List<Partition> partitions = new ArrayList<>();
  private long allocatedBytes;
  private @Nullable RandomAccessFile spill;
  private long spillBytes;

  PartitionStore(Path scratchDirectory, TaskOutput.Limits limits) {
    this.spillPath = scratchDirectory.resolve("partitioned-rows");
    this.limits = limits;
  }

  Partition createPartition() {
    partitions.add(new Partition());
    return partitions.getLast();
  }

  /** Adds the columns of {@code row} at {@code columnIndexes}. */
  void addRow(Partition partition, EncodedRow row, int[] columnIndexes) {
    for (int index : columnIndexes) {
      Decoder column = row.openColumn(index);
      int length = column.getRemainingLength();
      ByteBuffer rows = partition.rows;
      if (rows.remaining() < Integer.BYTES + length) {
        int capacity = Math.addExact(rows.capacity() + rows.capacity() / 2, Integer.BYTES + length);
        allocatedBytes += capacity - rows.capacity();
        partition.rows = ByteBuffer.allocate(capacity).put(rows.flip());
      }
      partition.rows.putInt(length).put(column.getBytes(), column.getPosition(), length);
    }
    if (allocatedBytes > limits.bufferBytes()) {
      spillRows();
    }
  }

  /** Passes a partition's rows to {@code writer} and forgets them. No row may be added later. */
  void drainPartition(
      Partition partition, List<EncodedColumn> columns, Consumer<EncodedRow> writer) {
    for (Extent extent : partition.extents) {
      replayRows(readExtent(extent), columns, writer);
    }
    replayRows(takeRows(partition), columns, writer);
  }

  @Override
  public void close() {
    try {
      if (spill != null) {
        spill.close();
        Files.delete(spillPath);
      }
    } catch (IOException _) {
      // The file goes with the scratch directory.
    }
  }

  private void spillRows() {
    try {
      if (spill == null) {
        Files.createDirectories(spillPath.getParent());
        spill = new RandomAccessFile(spillPath.toFile(), "rw");
      }
      for (Partition partition : partitions) {
        byte[] rows = takeRows(partition);
        if (rows.length > 0) {
          limits.scratchQuota().accept(rows.length);
          partition.extents.add(new Extent(spillBytes, rows.length, computeChecksum(rows)));
          spill.write(rows);
          spillBytes += rows.length;
        }
      }
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
    allocatedBytes = 0;
  }

  private byte[] readExtent(Extent extent) {
    var rows = new byte[extent.length()];
    RandomAccessFile file = Objects.requireNonNull(spill);
    try {
      file.seek(extent.offset());
      file.readFully(rows);
      if (computeChecksum(rows) != extent.checksum()) {
        throw new IOException(spillPath + " is corrupt at offset " + extent.offset());
      }
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
    return rows;
  }

  private static byte[] takeRows(Partition partition) {
    var rows = new byte[partition.rows.position()];
    partition.rows.get(0, rows);
    partition.rows = ByteBuffer.allocate(0);
    return rows;
  }

  private static void replayRows(
      byte[] bytes, List<EncodedColumn> columns, Consumer<EncodedRow> writer) {
    var row = new EncodedRow();
    for (ByteBuffer rows = ByteBuffer.wrap(bytes); rows.hasRemaining(); row.clear()) {
      for (EncodedColumn column : columns) {
        int length = rows.getInt();
        row.addColumn(column, bytes, rows.position(), rows.position() + length);
        rows.position(rows.position() + length);
      }
      writer.accept(row);
    }
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
