package dev.millrace.engine.format.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.EncodedRow;
import dev.millrace.engine.codec.RowBuffer;
import dev.millrace.engine.codec.RowWriter;
import dev.millrace.engine.codec.TableSchema;
import dev.millrace.engine.format.text.RecordFilter;
import dev.millrace.engine.program.RowSink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes CSV, or TSV with a header, with LF line ends. It quotes, as RFC 4180 does, each field that
 * a reader would otherwise change. A null is an empty field.
 */
final class QuotingWriter implements RowWriter {
  private static final byte[] NO_BYTES = {};

  private final RowSink file;
  private final boolean isCsv;
  private byte[] header = NO_BYTES;
  private byte[] line = new byte[256];
  private int length;

  QuotingWriter(OutputFormat format, TableSchema schema, boolean hasHeader, RowSink file) {
    this.file = file;
    isCsv = format == OutputFormat.CSV;
    if (hasHeader) {
      // Readers find the delimiter in the header, so it has no other outside quotes.
      for (String name : schema.names()) {
        appendField(name.getBytes(UTF_8), name.matches("[#{\\[].*|.*[\",;|].*"));
      }
      header = Arrays.copyOf(line, length);
      endLine(0);
    }
  }

  @Override
  public void writeRow(EncodedRow row) {
    if (!appendFields(row, false)
        || Arrays.equals(line, 0, length, header, 0, header.length)
        || (length > 0 && RecordFilter.skipNonText(line, 0) > 0)) {
      length = 0;
      appendFields(row, true);
    }
    endLine(1);
  }

  @Override
  public void finish() {}

  /**
   * Returns false at a field of TSV that needs quotes. Its whole row is then quoted, because
   * readers take a row with both quoted fields and bare quotes for another dialect.
   */
  private boolean appendFields(EncodedRow row, boolean quotesAll) {
    boolean isOnlyColumn = row.getColumnCount() == 1;
    for (int index = 0; index < row.getColumnCount(); index++) {
      DataType type = row.getColumn(index).type();
      byte @Nullable [] text = row.formatText(index);
      if (text == null) {
        // Many readers skip an empty line, so it is written only where "" is another value.
        appendField(NO_BYTES, isOnlyColumn && !(header.length > 0 && canBeEmpty(type)));
      } else if (text.length == 0) {
        appendField(text, isCsv || isOnlyColumn || type.kind() == DataType.Kind.OPTIONAL);
      } else if (isCsv) {
        appendField(text, quotesAll || needsQuotesInCsv(text));
      } else {
        RowBuffer.checkText(text, 0, text.length, false, type.name());
        if (!quotesAll && needsQuotesInTsv(text)) {
          return false;
        }
        appendField(text, quotesAll);
      }
    }
    return true;
  }

  private void endLine(int rowCount) {
    if (length == 0) {
      appendField(NO_BYTES, true);
    }
    line[length - 1] = '\n';
    file.writeRows(line, 0, length, rowCount);
    length = 0;
  }

  private void appendField(byte[] text, boolean isQuoted) {
    int maxLength = Math.addExact(length + 3, Math.multiplyExact(2, text.length));
    if (maxLength > line.length) {
      line = Arrays.copyOf(line, Math.max(maxLength, 2 * length));
    }
    if (isQuoted) {
      line[length++] = '"';
      for (byte next : text) {
        line[length++] = next;
        if (next == '"') {
          line[length++] = '"';
        }
      }
      line[length++] = '"';
    } else {
      System.arraycopy(text, 0, line, length, text.length);
      length += text.length;
    }
    line[length++] = (byte) (isCsv ? ',' : '\t');
  }

  private static boolean canBeEmpty(DataType type) {
    return switch (type.kind()) {
      case TEXT, STRING, BYTES -> true;
      case OPTIONAL -> canBeEmpty(type.getElementType());
      default -> false;
    };
  }

  /** Some readers trim the spaces around a field that has no quotes. */
  private static boolean needsQuotesInCsv(byte[] text) {
    if (text[0] == ' ' || text[text.length - 1] == ' ') {
      return true;
    }
    for (byte next : text) {
      if (next == ',' || next == '"' || next == '\n' || next == '\r') {
        return true;
      }
    }
    return false;
  }

  private static boolean needsQuotesInTsv(byte[] text) {
    int index = 0;
    while (index < text.length - 1 && text[index] == ' ') {
      index++;
    }
    return text[index] == '"' || Bytes.containsByte(text, 0, text.length, (byte) '\r');
  }
}
