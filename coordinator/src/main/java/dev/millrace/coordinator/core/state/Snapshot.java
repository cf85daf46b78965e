package dev.millrace.coordinator.core.state;

import static java.util.Objects.requireNonNull;

import dev.millrace.protocol.log.LogRecord;
import java.util.AbstractList;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** A list of records that are built when read, so that the reader's thread pays for them. */
final class Snapshot extends AbstractList<LogRecord> {
  /** Each builds the records from its key on, by their index within it. */
  private final NavigableMap<Integer, IntFunction<LogRecord>> sections = new TreeMap<>();

  private int recordCount;

  void addRecord(LogRecord.Builder builder) {
    LogRecord record = builder.build();
    addLazyRecords(1, _ -> record);
  }

  /** Adds {@code count} records, whose {@code builder} reads only immutable data. */
  void addLazyRecords(int count, IntFunction<LogRecord> builder) {
    sections.put(recordCount, builder);
    recordCount += count;
  }

  @Override
  public LogRecord get(int index) {
    var section = requireNonNull(sections.floorEntry(Objects.checkIndex(index, recordCount)));
    return section.getValue().apply(index - section.getKey());
  }

  @Override
  public int size() {
    return recordCount;
  }
}
