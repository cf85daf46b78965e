package dev.millrace.engine.format.output;

import dev.millrace.engine.codec.RowWriter;
import dev.millrace.engine.codec.TableSchema;
import dev.millrace.engine.codec.TableSink;
import dev.millrace.engine.input.StorageFailures;
import dev.millrace.engine.output.OutputSummary;
import dev.millrace.engine.output.OutputWriter;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.storage.StagingLayout;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The part files of one task. Closing it deletes a file that is not finished. */
public final class TaskOutput implements AutoCloseable {
  /**
   * Bounds the rows of a partitioned output, which are held until the task ends.
   *
   * @param scratchQuota called with the length of each write to the scratch directory; may throw
   */
  public record Limits(long bufferBytes, LongConsumer scratchQuota) {
    public static final long MAX_BUFFER_BYTES = 32 << 20;
  }

  /** Chooses where a file is written. */
  public interface FileLocator {
    /**
     * Returns a new path in a directory that exists.
     *
     * @param relativePath the file's path in the committed output directory
     * @param fileIndex counts the task's files from 0
     */
    StoragePath locateFile(String relativePath, int fileIndex) throws StorageException;
  }

  /** A synced and closed file. */
  public record PartFile(String relativePath, StoragePath location, OutputSummary summary) {}

  private final Storage storage;
  private final OutputOptions options;
  private final FileLocator locator;
  private final TaskContext context;
  private final PartitionStore store;
  private final List<PartFile> finishedFiles = new ArrayList<>();
  private final TableSink table = new TableSink(this::createWriter);
  private @Nullable OpenFile current;

  private record OpenFile(String relativePath, StoragePath location, OutputWriter writer) {}

  /** Creates the file at once if there is certain to be exactly one. */
  public TaskOutput(
      Storage storage,
      OutputOptions options,
      FileLocator locator,
      TaskContext context,
      Limits limits) {
    this.storage = storage;
    this.options = options;
    this.locator = locator;
    this.context = context;
    store = new PartitionStore(context.getScratchDirectory(), limits);
    if (options.partitionColumns().isEmpty() && options.format() != OutputFormat.PARQUET) {
      openFile("");
    }
  }

  public RowSink getSink() {
    return options.needsColumns() ? table : Objects.requireNonNull(current).writer();
  }

  /**
   * Syncs, closes and returns the files. A task without rows has no partition, and if its columns
   * are unknown no Parquet file: one with other columns than its siblings would mislead readers.
   */
  public List<PartFile> finish() {
    table.finish();
    finishFile();
    return finishedFiles;
  }

  @Override
  public void close() {
    try (store) {
      if (current != null) {
        current.writer().close();
      }
    }
  }

  private RowWriter createWriter(TableSchema schema) {
    if (options.partitionColumns().isEmpty()) {
      return options.createWriter(schema, current == null ? openFile("") : current.writer());
    }
    return new PartitionedWriter(
        schema,
        options.partitionColumns(),
        store,
        (directory, stored) -> options.createWriter(stored, openFile(directory)),
        context);
  }

  private OutputWriter openFile(String directory) {
    finishFile();
    String relativePath =
        directory + StagingLayout.formatPartName(context.getTaskIndex()) + options.getFileSuffix();
    try {
      StoragePath location = locator.locateFile(relativePath, finishedFiles.size());
      current =
          new OpenFile(
              relativePath,
              location,
              new OutputWriter(storage, location, options.getFileCompression()));
      return current.writer();
    } catch (StorageException e) {
      throw StorageFailures.toTaskFailure(e);
    }
  }

  private void finishFile() {
    if (current != null) {
      finishedFiles.add(
          new PartFile(current.relativePath(), current.location(), current.writer().finish()));
      current = null;
    }
  }
}
