package dev.millrace.coordinator.core.state;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Log records that are serialized and collected when read, on the reader's thread. */
final class Snapshot implements Iterable<ByteString> {
  private final List<Supplier<Stream<ByteString>>> sections = new ArrayList<>();

  void addRecord(LogRecord.Builder builder) {
    LogRecord record = builder.build();
    sections.add(() -> Stream.of(record.toByteString()));
  }

  /** Adds the non-null elements of {@code records}, which must not change afterwards. */
  void addSerializedRecords(@Nullable ByteString[] records) {
    sections.add(() -> Arrays.stream(records).filter(Objects::nonNull));
  }

  @Override
  public Iterator<ByteString> iterator() {
    return sections.stream().flatMap(Supplier::get).iterator();
  }
}
