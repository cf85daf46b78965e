package dev.millrace.runtime.javajob;

import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.EncodedColumn;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.shuffle.aggregate.ValueAggregator;
import dev.millrace.shuffle.aggregate.ValueFolder;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Presents sorted records as groups: single keys, or runs of keys with equal leading columns. */
final class GroupCursor {
  private static final int MAX_PEEKED_KEY_BYTES = 4096;

  private final TaskGuard guard;
  private final SortedRecords input;
  private final ColumnFormatter keyFormatter;
  private final int groupColumnCount;
  private final boolean groupsByPrefix;
  private final Decoder decoder = new Decoder();
  private final List<DataType> valueColumns;

  /** Null for a job without aggregates. */
  private final @Nullable ValueAggregator aggregator;

  private int foldedLength;
  private byte[] key = new byte[64];
  private int keyLength;
  private int prefixLength;
  private long groupNumber;
  private boolean isGroupEnded = true;

  /** Whether the input is already at the next group's first key. */
  private boolean hasPendingKey;

  private boolean isInputEnded;

  GroupCursor(TaskGuard guard, SortedRecords input, JobCode code, boolean isReducer) {
    this.guard = guard;
    this.input = input;
    this.keyFormatter = code.createKeyFormatter();
    this.groupColumnCount = code.jobClass.groupColumnCount();
    this.groupsByPrefix = isReducer && code.jobClass.hasSecondarySort();
    guard.context.setKeyDescriber(() -> peekKey(code.createKeyFormatter()));
    this.valueColumns = code.jobClass.valueType().getColumns();
    Aggregates aggregates = code.jobClass.aggregates();
    this.aggregator =
        aggregates.isEmpty()
            ? null
            : guard.context.isReference()
                ? new ValueAggregator(aggregates)
                : ValueFolder.create(aggregates);
  }

  boolean nextGroup() {
    while (groupsByPrefix && !isGroupEnded) {
      isGroupEnded = !nextKeyOfGroup();
    }
    groupNumber++;
    guard.recordProgress();
    if (isInputEnded || !(hasPendingKey || input.nextKey())) {
      return false;
    }
    hasPendingKey = false;
    isGroupEnded = false;
    keyLength = input.getKeyLength();
    if (keyLength > key.length - Long.BYTES) {
      key = new byte[keyLength + keyLength / 8 + Long.BYTES];
    }
    System.arraycopy(input.getKeyBytes(), input.getKeyOffset(), key, 0, keyLength);
    if (groupsByPrefix) {
      prefixLength = keyFormatter.measureLeadingColumns(key, 0, keyLength, groupColumnCount);
    }
    return true;
  }

  /**
   * Advances to the group's next value; with aggregates, to the fold of its next key. User code is
   * the caller, and may catch what this throws.
   */
  boolean nextValue() {
    try {
      while (!isGroupEnded) {
        if (input.nextValue()) {
          guard.recordProgress();
          if (aggregator != null) {
            foldKey(aggregator);
            checkOverflow(aggregator);
            foldedLength = aggregator.finishTotal();
          }
          return true;
        }
        isGroupEnded = !(groupsByPrefix && nextKeyOfGroup());
      }
      return false;
    } catch (RuntimeException | Error failure) {
      guard.recordFailure(failure);
      throw failure;
    }
  }

  /** Folds the values of all keys of the group. The caller finishes the returned fold. */
  ValueAggregator foldGroup() {
    ValueAggregator groupAggregator = Objects.requireNonNull(aggregator);
    while (!isGroupEnded) {
      if (input.nextValue()) {
        foldKey(groupAggregator);
      }
      isGroupEnded = !(groupsByPrefix && nextKeyOfGroup());
    }
    checkOverflow(groupAggregator);
    return groupAggregator;
  }

  /** Adds the current value and the key's remaining ones. */
  private void foldKey(ValueAggregator target) {
    do {
      target.addValue(input.getValueBytes(), input.getValueOffset(), input.getValueLength());
    } while (input.nextValue());
  }

  private void checkOverflow(ValueAggregator source) {
    ValueAggregator.Overflow overflow = source.findOverflow();
    if (overflow != null) {
      DataType column = valueColumns.get(overflow.columnIndex());
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          "The sum of %s for key %s is %s, which overflows %s"
              .formatted(
                  column.name(),
                  describeKey(),
                  overflow.total(),
                  column.kind() == DataType.Kind.INT ? "an int" : "a long"));
    }
  }

  private boolean nextKeyOfGroup() {
    isInputEnded = !input.nextKey();
    if (isInputEnded) {
      return false;
    }
    // Leading columns are self-delimiting, so equal bytes mean equal columns.
    int offset = input.getKeyOffset();
    int end = offset + Math.min(prefixLength, input.getKeyLength());
    hasPendingKey = !Arrays.equals(key, 0, prefixLength, input.getKeyBytes(), offset, end);
    return !hasPendingKey;
  }

  long getGroupNumber() {
    return groupNumber;
  }

  void checkCurrent(long expectedGroupNumber) {
    guard.checkAccess();
    if (groupNumber != expectedGroupNumber) {
      throw new IllegalStateException(
          "a key's values can be read only during the call that received them");
    }
  }

  /** Returns an array that starts with the group's first key. */
  byte[] getKeyBytes() {
    return key;
  }

  int getKeyLength() {
    return keyLength;
  }

  Decoder openKey() {
    return decoder.reset(key, 0, keyLength);
  }

  Decoder openValue() {
    return aggregator != null
        ? decoder.reset(aggregator.getValueBytes(), 0, foldedLength)
        : decoder.reset(input.getValueBytes(), input.getValueOffset(), input.getValueLength());
  }

  List<EncodedColumn> getGroupColumns() {
    return keyFormatter.getEncodedColumns().subList(0, groupColumnCount);
  }

  void addGroupColumns(EncodedRow row) {
    keyFormatter.addLeadingColumns(key, 0, keyLength, groupColumnCount, row);
  }

  void appendGroupColumns(RowBuffer row) {
    keyFormatter.appendLeadingColumns(key, 0, keyLength, groupColumnCount, row);
  }

  /** Returns the group's first key, quoted for a message. */
  String describeKey() {
    return UserErrors.quoteText(keyFormatter.describeColumns(key, 0, keyLength));
  }

  /** Reads the key from another thread, without slowing the task's thread by a lock. */
  private Optional<String> peekKey(ColumnFormatter formatter) {
    long firstGroupNumber = groupNumber;
    VarHandle.acquireFence();
    byte[] copy = Arrays.copyOf(key, Math.min(keyLength, MAX_PEEKED_KEY_BYTES));
    VarHandle.acquireFence();
    try {
      return copy.length == 0 || groupNumber != firstGroupNumber
          ? Optional.empty()
          : Optional.of(UserErrors.quoteText(formatter.describeColumns(copy, 0, copy.length)));
    } catch (RuntimeException _) {
      return Optional.empty(); // The key was truncated, or was being overwritten.
    }
  }
}
