package dev.millrace.format.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable output row whose columns keep their types and their shuffle encoding. */
public final class EncodedRow {
  private final Decoder decoder = new Decoder();
  private final RowBuffer token = new RowBuffer();
  private EncodedColumn[] columns = new EncodedColumn[8];

  /** Column {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. */
  private int[] offsets = new int[columns.length + 1];

  private byte[] bytes = new byte[256];
  private int columnCount;

  public void clear() {
    columnCount = 0;
  }

  public void addColumn(EncodedColumn column, byte[] source, int start, int end) {
    if (columnCount == columns.length) {
      columns = Arrays.copyOf(columns, 2 * columnCount);
      offsets = Arrays.copyOf(offsets, 2 * columnCount + 1);
    }
    int offset = offsets[columnCount];
    if (end - start > bytes.length - offset - Long.BYTES) {
      bytes = Arrays.copyOf(bytes, Math.addExact(offset + end - start, bytes.length));
    }
    System.arraycopy(source, start, bytes, offset, end - start);
    columns[columnCount++] = column;
    offsets[columnCount] = offset + end - start;
  }

  /** Gives the columns the names of {@code schema}, which must have their types. */
  public void renameColumns(TableSchema schema) {
    for (int index = 0; index < columnCount; index++) {
      columns[index] = schema.columns().get(index);
    }
  }

  public int getColumnCount() {
    return columnCount;
  }

  public EncodedColumn getColumn(int index) {
    return columns[index];
  }

  /** Returns a decoder of exactly one column, which the next call reuses. */
  public Decoder openColumn(int index) {
    return decoder.reset(bytes, offsets[index], offsets[index + 1] - offsets[index]);
  }

  /** Returns a column's text, without quotes or escapes, or null for an empty Optional. */
  public byte @Nullable [] formatText(int index) {
    EncodedColumn column = columns[index];
    Decoder value = openColumn(index);
    DataType type = column.type();
    for (; type.kind() == DataType.Kind.OPTIONAL; type = type.getElementType()) {
      if (!value.readElementMarker()) {
        return null;
      }
    }
    if (EncodedColumn.isText(type)) {
      boolean isLast = column.isLast() && column.type().kind() != DataType.Kind.OPTIONAL;
      return isLast ? value.readLastBytes() : value.readBytes();
    }
    token.discardRow();
    appendTsv(index, false, token);
    return token.getRowText().getBytes(UTF_8);
  }

  /** Appends a column as it appears in tab-separated output. */
  public void appendTsv(int index, boolean allowsTabs, RowBuffer row) {
    EncodedColumn column = columns[index];
    ColumnFormatter.appendColumn(
        column.type(), column.encoding(), column.isLast(), allowsTabs, openColumn(index), row);
  }

  /** Appends a column as a member of a JSON object. */
  public void appendJson(int index, String name, StringBuilder json) {
    EncodedColumn column = columns[index];
    JsonFormatter.appendString(name, json);
    JsonFormatter.appendValue(
        column.type(), column.encoding(), column.isLast(), openColumn(index), json.append(':'));
  }
}
