package dev.millrace.format.parquet;

import java.io.ByteArrayInputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.parquet.format.FileMetaData;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Parses Thrift metadata that may use enum values of a later version of the format. */
final class MetadataParser {
  /** {@code ColumnMetaData.encoding_stats}; no other list in a footer has this field ID. */
  private static final short ENCODING_STATS_ID = 13;

  /** Thrift's {@code TType.LIST}, which the shaded library omits. */
  private static final byte LIST_TYPE = 15;

  private static final TField SKIPPED_LIST = new TField("", LIST_TYPE, (short) -1);

  /** Thrift reads an unknown enum value as null, and then reports the field as missing. */
  private static final Pattern MISSING_ENUM =
      Pattern.compile("Required field '(\\w*encoding|codec|type)' was not present");

  private MetadataParser() {}

  static FileMetaData parseFooter(byte[] bytes, int offset, int length) {
    return parseStructure(new FileMetaData(), bytes, offset, length);
  }

  /** Parses a part of a page index, which belongs to the footer. */
  static <T extends TBase<?, ?>> T parseStructure(T structure, byte[] bytes) {
    return parseStructure(structure, bytes, 0, bytes.length);
  }

  /** Skips the encoding statistics, so that an unknown encoding fails only its own column. */
  private static <T extends TBase<?, ?>> T parseStructure(
      T metadata, byte[] bytes, int offset, int length) {
    try {
      var transport =
          new TIOStreamTransport(
              TConfiguration.custom().setMaxMessageSize(length).build(),
              new ByteArrayInputStream(bytes, offset, length));
      metadata.read(
          new TCompactProtocol(transport, length, length) {
            @Override
            public TField readFieldBegin() throws TException {
              TField field = super.readFieldBegin();
              return field.id == ENCODING_STATS_ID && field.type == LIST_TYPE
                  ? SKIPPED_LIST
                  : field;
            }
          });
    } catch (TException | RuntimeException e) {
      throw createParseError("the footer", e);
    }
    return metadata;
  }

  static InvalidParquetException createParseError(String structureName, Exception cause) {
    Matcher field = MISSING_ENUM.matcher(String.valueOf(cause.getMessage()));
    return new InvalidParquetException(
        structureName
            + (field.find()
                ? " names an unknown "
                    + field.group(1).replace('_', ' ')
                    + ", perhaps of a later version of Parquet"
                : " is corrupt"),
        cause);
  }
}
