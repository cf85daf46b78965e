package dev.millrace.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.millrace.protocol.log.LogRecord;

/** Parses the serialized records of batches and snapshots. */
public final class LogRecords {
  /** The format version of the batches that this release writes. It reads all earlier ones too. */
  public static final int FORMAT_VERSION = 5;

  private LogRecords() {}

  /** Parses {@code bytes}, which this process serialized or a checksum has verified. */
  public static LogRecord parseRecord(ByteString bytes) {
    try {
      return LogRecord.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot parse a log record of " + bytes.size() + " bytes", e);
    }
  }
}
