package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.log.LogRecord;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A list of records that are built when read, so that the reader's thread pays for them. */
final class Snapshot extends AbstractList<LogRecord> {
  private final List<Supplier<LogRecord>> records = new ArrayList<>();

  void addRecord(LogRecord.Builder builder) {
    LogRecord record = builder.build();
    records.add(() -> record);
  }

  /** Adds a record whose {@code supplier} reads only immutable data. */
  void addLazyRecord(Supplier<LogRecord> supplier) {
    records.add(supplier);
  }

  @Override
  public LogRecord get(int index) {
    return records.get(index).get();
  }

  @Override
  public int size() {
    return records.size();
  }
}
