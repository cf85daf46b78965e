package dev.millrace.runtime.program;

import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.vector.InputSource;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * One job's user code, loaded once for an executor. Each call uses a new job instance or child
 * process, owns the loop over its input, and has flushed all output to its sink when it returns.
 *
 * <p>Keys are encoded so that unsigned byte order is key order. Errors are thrown as {@code
 * TaskFailure}; one that a source or sink throws propagates whatever user code catches.
 */
public interface JobProgram extends ProgramUsage, AutoCloseable {
  /** Maps one split. */
  void map(TaskContext context, InputSource input, RecordSink output);

  /** Maps one split of a map-only job, writing each emitted record as a row, in emission order. */
  void mapToRows(TaskContext context, InputSource input, RowSink output);

  /** Returns whether {@link #combine} must run on each split's output. */
  boolean hasCombiner();

  /**
   * Combines one split's whole output, in one call.
   *
   * @param input ordered by partition, then key, then emission; must supply partitions
   * @param output receives a subset of the input's keys, in the same order and partitions
   */
  void combine(TaskContext context, SortedRecords input, RecordSink output);

  /** Reduces one partition. The program itself groups adjacent keys for a secondary sort. */
  void reduce(TaskContext context, SortedRecords input, RowSink output);

  /**
   * Returns whether user code notices where its input ends. It may then depend on the rest of a
   * split or partition, and need not terminate on a prefix.
   */
  default boolean observesEndOfInput() {
    return false;
  }

  /** Returns how values may be folded between map and reduce. */
  default Aggregates getAggregates() {
    return Aggregates.NONE;
  }

  /**
   * If a secondary sort alone decides the partitions, returns the function that gives the length of
   * the prefix which an encoded key shares with its group.
   */
  default Optional<ToIntFunction<byte[]>> findGroupLengthFunction() {
    return Optional.empty();
  }

  /** Returns an encoded key as display text. */
  String describeKey(byte[] key);

  @Override
  void close();
}
