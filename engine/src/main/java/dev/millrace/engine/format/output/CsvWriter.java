package dev.millrace.engine.format.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.engine.codec.EncodedRow;
import dev.millrace.engine.codec.RowWriter;
import dev.millrace.engine.codec.TableSchema;
import dev.millrace.engine.program.RowSink;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes RFC 4180 with LF line ends. A null is an empty field, and empty text is {@code ""}. */
final class CsvWriter implements RowWriter {
  private static final byte[] NO_BYTES = {};

  private final RowSink file;
  private byte[] line = new byte[256];
  private int length;

  CsvWriter(TableSchema schema, boolean hasHeader, RowSink file) {
    this.file = file;
    if (hasHeader) {
      schema.names().forEach(name -> appendField(name.getBytes(UTF_8)));
      endLine(0);
    }
  }

  @Override
  public void writeRow(EncodedRow row) {
    for (int index = 0; index < row.getColumnCount(); index++) {
      appendField(row.formatText(index));
    }
    endLine(1);
  }

  @Override
  public void finish() {}

  private void endLine(int rowCount) {
    if (length <= 1) {
      length = 0;
      appendField(NO_BYTES); // Readers skip an empty line.
    }
    line[length - 1] = '\n';
    file.writeRows(line, 0, length, rowCount);
    length = 0;
  }

  private void appendField(byte @Nullable [] text) {
    byte[] content = Objects.requireNonNullElse(text, NO_BYTES);
    int maxLength = Math.addExact(length + 3, Math.multiplyExact(2, content.length));
    if (maxLength > line.length) {
      line = Arrays.copyOf(line, Math.max(maxLength, 2 * length));
    }
    if (text != null && needsQuotes(content)) {
      line[length++] = '"';
      for (byte next : content) {
        line[length++] = next;
        if (next == '"') {
          line[length++] = '"';
        }
      }
      line[length++] = '"';
    } else {
      System.arraycopy(content, 0, line, length, content.length);
      length += content.length;
    }
    line[length++] = ',';
  }

  /** Some readers trim the spaces around a field that has no quotes. */
  private static boolean needsQuotes(byte[] text) {
    if (text.length == 0 || text[0] == ' ' || text[text.length - 1] == ' ') {
      return true;
    }
    for (byte next : text) {
      if (next == ',' || next == '"' || next == '\n' || next == '\r') {
        return true;
      }
    }
    return false;
  }
}
