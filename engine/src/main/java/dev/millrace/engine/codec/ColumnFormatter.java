package dev.millrace.engine.codec;

import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.codec.DataType.Kind;
import dev.millrace.engine.codec.RowBuffer.BrokenRowException;
import java.math.BigDecimal;
import java.util.HexFormat;

/** Formats encoded keys or values of one type as output columns, without creating their objects. */
public final class ColumnFormatter {
  private final DataType[] columns;
  private final Object[][] enumConstants;
  private final Encoding encoding;
  private final boolean allowsTabs;
  private final Decoder decoder = new Decoder();

  public ColumnFormatter(DataType type, Encoding encoding) {
    this.columns = type.getColumns().toArray(new DataType[0]);
    this.enumConstants = new Object[columns.length][];
    for (int index = 0; index < columns.length; index++) {
      enumConstants[index] = columns[index].javaClass().getEnumConstants();
    }
    this.encoding = encoding;
    this.allowsTabs = type.kind() != Kind.RECORD;
  }

  public void appendColumns(byte[] bytes, int offset, int length, RowBuffer row) {
    appendLeadingColumns(bytes, offset, length, columns.length, row);
  }

  public void appendLeadingColumns(
      byte[] bytes, int offset, int length, int columnCount, RowBuffer row) {
    decoder.reset(bytes, offset, length);
    for (int index = 0; index < columnCount; index++) {
      appendColumn(index, row);
    }
  }

  /** Returns the columns as text for a message; text that would break a row is quoted. */
  public String describeColumns(byte[] bytes, int offset, int length) {
    var row = new RowBuffer();
    decoder.reset(bytes, offset, length);
    for (int index = 0; index < columns.length; index++) {
      int start = decoder.getPosition();
      try {
        appendColumn(index, row);
      } catch (BrokenRowException _) {
        int end = decoder.getPosition() - (isLast(index) ? 0 : 1);
        row.appendToken(Utf8.quoteExcerpt(bytes, start, end));
      }
    }
    return row.getRowText();
  }

  /** Returns the encoded length of the first {@code columnCount} columns, fewer than all. */
  public int measureLeadingColumns(byte[] bytes, int offset, int length, int columnCount) {
    decoder.reset(bytes, offset, length);
    for (int index = 0; index < columnCount; index++) {
      switch (columns[index].kind()) {
        case TEXT, STRING, BYTES -> {
          if (!decoder.skipPlainBytes()) {
            var _ = decoder.readBytes();
          }
        }
        case INT, LONG, BOOLEAN, ENUM -> decoder.readLong();
        case DOUBLE -> decoder.readDouble();
        case DECIMAL -> readDecimal();
        default -> throw new AssertionError(columns[index]);
      }
    }
    return decoder.getPosition() - offset;
  }

  private void appendColumn(int index, RowBuffer row) {
    switch (columns[index].kind()) {
      case TEXT, STRING -> appendText(index, row);
      case BYTES ->
          row.appendToken(
              HexFormat.of()
                  .formatHex(isLast(index) ? decoder.readLastBytes() : decoder.readBytes()));
      case INT, LONG -> row.appendLong(decoder.readLong());
      case DOUBLE -> row.appendToken(Double.toString(decoder.readDouble()));
      case BOOLEAN -> row.appendToken(Boolean.toString(decoder.readLong() != 0));
      case DECIMAL -> row.appendToken(readDecimal().toPlainString());
      case ENUM ->
          row.appendToken(((Enum<?>) enumConstants[index][(int) decoder.readLong()]).name());
      default -> throw new AssertionError(columns[index]);
    }
  }

  private void appendText(int index, RowBuffer row) {
    byte[] source = decoder.getBytes();
    int start = decoder.getPosition();
    int end;
    if (isLast(index)) {
      end = decoder.skipLastBytes();
    } else if (decoder.skipPlainBytes()) {
      end = decoder.getPosition() - 1;
    } else {
      source = decoder.readBytes();
      start = 0;
      end = source.length;
    }
    row.appendText(source, start, end, allowsTabs, columns[index].name());
  }

  private BigDecimal readDecimal() {
    return encoding == Encoding.KEY ? decoder.readDecimalKey() : decoder.readDecimal();
  }

  private boolean isLast(int index) {
    return index == columns.length - 1;
  }
}
