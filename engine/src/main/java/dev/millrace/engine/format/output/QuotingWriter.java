package dev.millrace.engine.format.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.EncodedRow;
import dev.millrace.engine.codec.RowWriter;
import dev.millrace.engine.codec.TableSchema;
import dev.millrace.engine.format.output.PartitionStore.Partition;
import dev.millrace.engine.format.text.HeaderPattern;
import dev.millrace.engine.format.text.QuotedFields;
import dev.millrace.engine.format.text.RecordFilter;
import dev.millrace.engine.program.RowSink;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes CSV, or TSV with a header, with LF line ends. It quotes, as RFC 4180 does, each field that
 * a reader would otherwise change. A null is an empty field.
 *
 * <p>A reader takes a file's dialect from its first rows, which a later row may need to be
 * explicit: a quoted field in TSV, backslashes that Spark would read as escapes, or a row that is
 * blank or has the header's names. Rows are therefore held until the file ends, and such a row
 * gives the header the mark of {@link HeaderPattern#isMarked}.
 */
final class QuotingWriter implements RowWriter {
  private static final byte[] NO_BYTES = {};

  private final RowSink file;
  private final boolean isCsv;
  private final char delimiter;
  private final List<String> names;
  private final PartitionStore store;
  private @Nullable Partition heldLines;
  private @Nullable HeaderPattern header;
  private byte[] line = new byte[256];
  private int length;
  private boolean hasQuotedField;
  private boolean hasAmbiguousEscapes;
  private boolean isMarked;

  QuotingWriter(
      OutputFormat format,
      TableSchema schema,
      boolean hasHeader,
      RowSink file,
      PartitionStore store) {
    this.file = file;
    this.store = store;
    isCsv = format == OutputFormat.CSV;
    delimiter = isCsv ? ',' : '\t';
    names = schema.names().isEmpty() ? List.of("") : schema.names();
    if (hasHeader) {
      heldLines = store.createPartition();
      header = new HeaderPattern(formatHeader(true), delimiter);
      isMarked = !isCsv && names.stream().anyMatch(QuotingWriter::needsQuotesInHeader);
    }
  }

  @Override
  public void writeRow(EncodedRow row) {
    int columnCount = row.getColumnCount();
    formatRow(row, columnCount);
    boolean losesFirstBytes = RecordFilter.skipNonText(line, 0) > 0;
    if (losesFirstBytes || (hasQuotedField && !isCsv && !isMarked)) {
      isMarked |= !isCsv;
      formatRow(row, losesFirstBytes ? 0 : columnCount);
    }
    if (header == null || heldLines == null) {
      file.writeRows(line, 0, length, 1);
      return;
    }
    if (header.hasNames(line, 0, length - 1)) {
      isMarked = true;
      for (int firstQuotedIndex : new int[] {0, columnCount - 1}) {
        if (!header.isQuotedRecord(line, 0, length - 1)) {
          formatRow(row, firstQuotedIndex);
        }
      }
    }
    isMarked |= RecordFilter.isBlank(line, 0, length - 1, delimiter, true);
    store.addBytes(heldLines, line, length);
  }

  @Override
  public void finish() {
    if (heldLines == null) {
      return;
    }
    byte[] headerLine = formatHeader(isMarked || hasAmbiguousEscapes);
    // Spark can write a header whose only name is quoted, but it never writes a byte order mark.
    boolean needsByteOrderMark =
        hasAmbiguousEscapes && (names.size() == 1 || !HeaderPattern.isMarked(headerLine));
    byte[] firstLine =
        ((needsByteOrderMark ? "\uFEFF" : "") + new String(headerLine, UTF_8) + "\n")
            .getBytes(UTF_8);
    file.writeRows(firstLine, 0, firstLine.length, 0);
    store.drainBlocks(heldLines, block -> file.writeRows(block, 0, block.length, countRows(block)));
    heldLines = null;
  }

  private int countRows(byte[] block) {
    var parser = new CsvParser(delimiter);
    int rowCount = 0;
    for (int start = 0; start < block.length; rowCount++) {
      start = parser.findRecordEnd(block, start, block.length, true) + 1;
    }
    return rowCount;
  }

  /** Returns the header without its LF. */
  private byte[] formatHeader(boolean quotesFirstName) {
    length = 0;
    for (String name : names) {
      appendField(
          name.getBytes(UTF_8), (quotesFirstName && length == 0) || needsQuotesInHeader(name));
    }
    return Arrays.copyOf(line, length - 1);
  }

  /** Quotes the fields from {@code firstQuotedIndex} on even without need. */
  private void formatRow(EncodedRow row, int firstQuotedIndex) {
    length = 0;
    hasQuotedField = false;
    boolean isOnlyColumn = row.getColumnCount() == 1;
    for (int index = 0; index < row.getColumnCount(); index++) {
      DataType type = row.getColumn(index).type();
      byte @Nullable [] text = row.formatText(index);
      if (text == null) {
        // Many readers skip an empty line, so it is written only where "" is another value.
        appendField(NO_BYTES, isOnlyColumn && !(header != null && canBeEmpty(type)));
      } else if (text.length == 0) {
        appendField(text, isCsv || isOnlyColumn || type.kind() == DataType.Kind.OPTIONAL);
      } else {
        appendField(
            text,
            index >= firstQuotedIndex || (isCsv ? needsQuotesInCsv(text) : needsQuotesInTsv(text)));
      }
    }
    if (length == 0) {
      appendField(NO_BYTES, true);
    }
    line[length - 1] = '\n';
  }

  private void appendField(byte[] text, boolean isQuoted) {
    hasQuotedField |= isQuoted;
    int maxLength = Math.addExact(length + 3, Math.multiplyExact(2, text.length));
    if (maxLength > line.length) {
      line = Arrays.copyOf(line, Math.max(maxLength, 2 * length));
    }
    if (isQuoted) {
      hasAmbiguousEscapes |= QuotedFields.isAmbiguous(text, 0, text.length);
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
    line[length++] = (byte) delimiter;
  }

  private static boolean canBeEmpty(DataType type) {
    return switch (type.kind()) {
      case TEXT, STRING, BYTES -> true;
      case OPTIONAL -> canBeEmpty(type.getElementType());
      default -> false;
    };
  }

  /** Readers find the delimiter in the header, so it has no other outside quotes. */
  private static boolean needsQuotesInHeader(String name) {
    return name.matches("(?s)|[#{\\[].*|.*[\",;|\\t\\r\\n].*");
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

  /** Readers take a row with both quoted fields and bare quotes for another dialect. */
  private boolean needsQuotesInTsv(byte[] text) {
    int index = 0;
    while (index < text.length - 1 && text[index] == ' ') {
      index++;
    }
    return text[index] == '"'
        || (isMarked && Bytes.containsByte(text, 0, text.length, (byte) '"'))
        || Bytes.findAnyByte(text, 0, text.length, (byte) '\t', (byte) '\n', (byte) '\r')
            < text.length;
  }
}
