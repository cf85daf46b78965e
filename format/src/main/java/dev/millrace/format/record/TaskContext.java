package dev.millrace.format.record;

import dev.millrace.storage.FileSystem;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One task attempt's identity, progress and cancellation flag, and what it reports. Thread-safe.
 */
public final class TaskContext {
  private final int taskIndex;
  private final int partitionCount;
  private final Path scratchDirectory;
  private final BadRecords badRecords;
  private final TaskCounters counters = new TaskCounters();
  private final AtomicLong inputRecordCount = new AtomicLong();
  private final AtomicLong progressCount = new AtomicLong();
  private volatile StageSettings stage = new StageSettings(new JobSettings(Map.of()));
  private volatile @Nullable FileSystem storage;
  private @Nullable RowShape rowShape;
  private volatile boolean cancelled;
  private volatile boolean isKeyCheck;
  private volatile boolean isReference;
  private volatile LongSupplier progressCounter = () -> 0;
  private volatile Supplier<Optional<String>> keyDescriber = Optional::empty;

  /** Creates the context of a task that skips no bad records. */
  public TaskContext(int taskIndex, int partitionCount, Path scratchDirectory) {
    this(taskIndex, partitionCount, scratchDirectory, 0, (_, _, _, _) -> {});
  }

  /**
   * Creates a context.
   *
   * @param taskIndex the index of the split or partition
   * @param partitionCount the number of reducers; 0 for a map-only job
   * @param scratchDirectory private to the attempt; the caller deletes it
   * @param maxBadRecords how many records the task may pass to {@code badRecords}
   */
  public TaskContext(
      int taskIndex,
      int partitionCount,
      Path scratchDirectory,
      long maxBadRecords,
      BadRecordSink badRecords) {
    this.taskIndex = taskIndex;
    this.partitionCount = partitionCount;
    this.scratchDirectory = scratchDirectory;
    this.badRecords = new BadRecords(maxBadRecords, badRecords);
  }

  /** Sets the task's role in a pipeline, and the storage that holds the stages' results. */
  public void setStage(StageSettings stage, FileSystem storage) {
    this.stage = stage;
    this.storage = storage;
  }

  public StageSettings getStage() {
    return stage;
  }

  /** Requires {@link #setStage}. */
  public FileSystem getStorage() {
    return Objects.requireNonNull(storage);
  }

  /** Makes {@code JobProgram#reduce} only check the methods of its keys, and write nothing. */
  public void markKeyCheck() {
    isKeyCheck = true;
  }

  public boolean isKeyCheck() {
    return isKeyCheck;
  }

  /** Makes the program use its plain reference code, so that it checks the optimized code. */
  public void markReference() {
    isReference = true;
  }

  public boolean isReference() {
    return isReference;
  }

  public int getTaskIndex() {
    return taskIndex;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public Path getScratchDirectory() {
    return scratchDirectory;
  }

  public BadRecords getBadRecords() {
    return badRecords;
  }

  public TaskCounters getCounters() {
    return counters;
  }

  /** Fails the task if it has written a key of another shape. */
  public synchronized void addRowShape(RowShape shape) {
    rowShape = RowShape.merge(rowShape, shape);
  }

  /** Returns null unless the task has written a scalar text key before a value. */
  public synchronized @Nullable RowShape getRowShape() {
    return rowShape;
  }

  /**
   * Called by the program with the number of non-empty lines that it read, bad records included.
   */
  public void addInputRecords(long recordCount) {
    inputRecordCount.addAndGet(recordCount);
  }

  public long getInputRecordCount() {
    return inputRecordCount.get();
  }

  /** Resets the no-progress timeout for work that moves no bytes, such as a status message. */
  public void reportProgress() {
    progressCount.incrementAndGet();
  }

  /**
   * Adds a count that is cheaper to advance than by {@link #reportProgress}. Any thread reads it.
   */
  public void setProgressCounter(LongSupplier counter) {
    progressCount.addAndGet(progressCounter.getAsLong());
    progressCounter = counter;
  }

  /** Returns a number that changes whenever the task makes progress. */
  public long getProgressCount() {
    return progressCount.get() + progressCounter.getAsLong();
  }

  /** Sets the source of {@link #describeCurrentKey}, which any thread may call. */
  public void setKeyDescriber(Supplier<Optional<String>> keyDescriber) {
    this.keyDescriber = keyDescriber;
  }

  /** Returns the quoted key that user code is reducing, if the program reports it. */
  public Optional<String> describeCurrentKey() {
    return keyDescriber.get();
  }

  /** Makes the attempt fail at its next {@link #checkCancelled}. */
  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  public void checkCancelled() {
    if (cancelled) {
      throw new TaskFailure(TaskFailure.Kind.CANCELLED, "the attempt was cancelled");
    }
  }
}
