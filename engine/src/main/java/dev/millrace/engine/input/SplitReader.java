package dev.millrace.engine.input;

import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.storage.InputChangedException;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines that a split owns. Each file is compared with the manifest before and after it is
 * read, so the end of the input is reported only if every line came from the pinned files.
 */
public final class SplitReader implements InputSource, AutoCloseable {
  /** The greatest length of an input line. */
  public static final int MAX_LINE_BYTES = 80 << 20;

  /** Small enough that a chunk is still in the L2 cache when the program scans it. */
  private static final int CHUNK_BYTES = 128 << 10;

  private final Storage storage;
  private final List<InputSplit.Range> ranges;
  private final boolean hasHeader;
  private final Executor lastCheckExecutor;
  private final LineChunker.Limits limits;
  private int rangeIndex;
  private @Nullable RangeReader rangeReader;
  private long finishedRangeBytes;
  private volatile long processedBytes;

  public SplitReader(Storage storage, InputSplit split, boolean hasHeader) {
    this(storage, split, hasHeader, Runnable::run);
  }

  /**
   * Creates a reader that passes the last check of a remote file to {@code lastCheckExecutor}. The
   * caller must see that check succeed before it reports a result.
   */
  public SplitReader(
      Storage storage, InputSplit split, boolean hasHeader, Executor lastCheckExecutor) {
    this(
        storage,
        split,
        hasHeader,
        lastCheckExecutor,
        new LineChunker.Limits(CHUNK_BYTES, MAX_LINE_BYTES));
  }

  SplitReader(
      Storage storage,
      InputSplit split,
      boolean hasHeader,
      Executor lastCheckExecutor,
      LineChunker.Limits limits) {
    this.storage = storage;
    this.ranges = split.ranges();
    this.hasHeader = hasHeader;
    this.lastCheckExecutor = lastCheckExecutor;
    this.limits = limits;
  }

  @Override
  public @Nullable InputChunk readChunk() {
    for (; rangeIndex < ranges.size(); rangeIndex++) {
      InputSplit.Range range = ranges.get(rangeIndex);
      try {
        InputChunk chunk = readRange(range);
        if (chunk != null) {
          return chunk;
        }
      } catch (IOException e) {
        throw StorageFailures.toTaskFailure(findRootCause(range.file(), e));
      }
    }
    return null;
  }

  @Override
  public void recycle(InputChunk chunk) {
    if (rangeReader != null) {
      rangeReader.recycleChunk(chunk);
    }
  }

  /**
   * Returns how many of the split's stored bytes have been read: the split's length once {@link
   * #readChunk} has returned null. Any thread may call this.
   */
  public long getProcessedBytes() {
    return processedBytes;
  }

  @Override
  public void close() {
    try (RangeReader _ = rangeReader) {
      rangeReader = null;
    } catch (IOException e) {
      throw StorageFailures.toTaskFailure(e);
    }
  }

  private @Nullable InputChunk readRange(InputSplit.Range range) throws IOException {
    RangeReader reader = rangeReader;
    if (reader == null) {
      reader = openRange(range);
      if (reader == null) {
        return null;
      }
      rangeReader = reader;
    }
    InputChunk chunk = reader.readChunk();
    processedBytes = finishedRangeBytes + reader.getProcessedBytes();
    if (chunk == null) {
      finishedRangeBytes = processedBytes;
      close();
      if (rangeIndex == ranges.size() - 1 && !range.file().path().isLocal()) {
        lastCheckExecutor.execute(() -> verifyAfterReading(range.file()));
      } else {
        verifyAfterReading(range.file());
      }
    }
    return chunk;
  }

  private void verifyAfterReading(InputFile file) {
    try {
      file.verifyUnchanged(storage);
    } catch (StorageException e) {
      throw StorageFailures.toTaskFailure(e);
    }
  }

  /** Compares the file with the manifest. Returns null if the range is empty. */
  private @Nullable RangeReader openRange(InputSplit.Range range) throws IOException {
    InputFile file = range.file();
    try {
      if (range.length() > 0) {
        return RangeReader.open(storage, range, hasHeader, limits);
      }
      file.verifyUnchanged(storage);
      return null;
    } catch (InputChangedException e) {
      // A local file that is missing here may exist on the machines that mount its file system.
      if (file.path().isLocal() && !storage.exists(file.path().getParent())) {
        throw new TaskFailure(
            TaskFailure.Kind.PATH_NOT_SHARED,
            e.getMessage() + ", or its directory is not shared with this machine",
            e);
      }
      throw e;
    }
  }

  /** A read error in a file that has changed is reported as the change. */
  private IOException findRootCause(InputFile file, IOException readError) {
    try {
      file.verifyUnchanged(storage);
    } catch (InputChangedException e) {
      return e;
    } catch (StorageException e) {
      readError.addSuppressed(e);
    }
    return readError;
  }
}
