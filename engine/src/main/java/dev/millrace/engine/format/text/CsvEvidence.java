package dev.millrace.engine.format.text;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;

/** Finds signs of CSV records with line breaks in text that is divided into lines. */
public final class CsvEvidence {
  /** The delimiters that are tried when a job has named none. */
  public static final String DELIMITERS = ",;";

  private static final int SAMPLE_LINE_COUNT = 8;
  private static final byte QUOTE = '"';
  private static final byte LINE_FEED = '\n';

  private CsvEvidence() {}

  /**
   * Returns whether one of the first lines in {@code bytes[start, end)} starts like a CSV record.
   * TSV, JSON and access logs do not, and so are not searched for quotes.
   */
  public static boolean mayBeCsv(byte[] bytes, int start, int end) {
    for (int count = 0; count < SAMPLE_LINE_COUNT && start < end; count++) {
      int stop = Bytes.findAnyByte(bytes, start, end, (byte) '\t', QUOTE, LINE_FEED);
      if (bytes[stop] == QUOTE
          ? opensField(bytes, start, stop)
          : bytes[stop] == LINE_FEED
              && Bytes.findAnyByte(bytes, start, stop, (byte) ',', (byte) ';', (byte) ';') < stop) {
        return true;
      }
      start = Bytes.findByte(bytes, stop, end, LINE_FEED) + 1;
    }
    return false;
  }

  /**
   * Returns the start of the first line in {@code bytes[start, end)} whose quotes do not pair up
   * into fields, or {@code end}.
   */
  public static int findIrregularLine(byte[] bytes, int start, int end) {
    for (int quote = Bytes.findByte(bytes, start, end, QUOTE); quote < end; ) {
      int lineStart = Bytes.findAfterLastByte(bytes, start, quote, LINE_FEED);
      int lineFeed = Bytes.findByte(bytes, quote, end, LINE_FEED);
      if (!opensField(bytes, lineStart, quote)
          || Bytes.countByte(bytes, quote, lineFeed, QUOTE) % 2 != 0
          || Bytes.containsByte(bytes, quote, lineFeed, (byte) '\\')) {
        return lineStart;
      }
      start = lineFeed + 1;
      quote = Bytes.findByte(bytes, start, end, QUOTE);
    }
    return end;
  }

  /**
   * Returns whether {@code bytes[start, end)} is a record as a CSV writer makes it, with at least
   * two values. Quotations in prose have a space after the comma, or are the only value.
   */
  public static boolean isWrittenAsCsv(byte[] bytes, int start, int end, char delimiter) {
    CsvParser parser;
    try {
      parser = new CsvParser(delimiter).parseRecord(bytes, start, end);
    } catch (IllegalArgumentException _) {
      return false;
    }
    int valueCount = 0;
    for (int index = 0; index < parser.getFieldCount(); index++) {
      int fieldStart = ByteRange.getStart(parser.getField(index));
      int fieldEnd = ByteRange.getEnd(parser.getField(index));
      boolean isQuoted = fieldStart > start && bytes[fieldStart - 1] == QUOTE;
      boolean isRegular =
          isQuoted
              ? (fieldStart - 1 == start || bytes[fieldStart - 2] == delimiter)
              : (bytes[fieldStart] != ' '
                  && Bytes.findAnyByte(bytes, fieldStart, fieldEnd, (byte) '\t', QUOTE, QUOTE)
                      == fieldEnd);
      if (!isRegular) {
        return false;
      }
      valueCount += fieldStart < fieldEnd ? 1 : 0;
    }
    return valueCount > 1;
  }

  private static boolean opensField(byte[] bytes, int lineStart, int quote) {
    int index = quote;
    while (index > lineStart && bytes[index - 1] == ' ') {
      index--;
    }
    return index == lineStart || DELIMITERS.indexOf(bytes[index - 1]) >= 0;
  }
}
