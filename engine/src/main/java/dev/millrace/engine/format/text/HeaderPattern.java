package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.CsvParser;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Matches the lines that have all of a header's names, in any order, case and quoting. */
public final class HeaderPattern {
  private static final Pattern MARKED = Pattern.compile("(?s)\"\\w([\\w ]*\\w)?\"([,\\t].*[^\"])?");

  private final CsvParser parser;
  private final SampleRow header;

  /** Each byte's term of a checksum that ignores order, case and punctuation. */
  private final int[] weights = new int[256];

  private int checksum;

  public HeaderPattern(byte[] line, char delimiter) {
    parser = new CsvParser(delimiter);
    header = SampleRow.parseRow(line, 0, line.length, parser);
    Arrays.fill(weights, Integer.MAX_VALUE);
    for (byte value : line) {
      weights[value & 0xdf] = weights[(value | 0x20) & 0xff] = (value | 0x20) & 0xff;
    }
    ("\"-_ ()" + delimiter).chars().forEach(ignored -> weights[ignored] = 0);
    for (byte value : line) {
      checksum += weights[value & 0xff];
    }
  }

  /**
   * Returns whether a header quotes its first name without need, and not its last. So Millrace's
   * writer marks a file that follows RFC 4180 and whose rows of nulls are records.
   */
  public static boolean isMarked(byte[] line) {
    return MARKED.matcher(new String(line, UTF_8)).matches();
  }

  /** Returns whether {@code bytes[start, end)} has the header's names. */
  public boolean hasNames(byte[] bytes, int start, int end) {
    int remainder = checksum;
    for (int index = start; index < end && remainder >= 0; index++) {
      remainder -= weights[bytes[index] & 0xff];
    }
    return remainder == 0 && hasNames(SampleRow.parseRow(bytes, start, end, parser).listNames());
  }

  /** Returns whether a line that has the names is quoted as a writer quotes a record. */
  public boolean isQuotedRecord(byte[] bytes, int start, int end) {
    SampleRow row = SampleRow.parseRow(bytes, start, end, parser);
    boolean isQuoted =
        start < end
            && bytes[end - 1] == '"'
            && (bytes[start] != '"' || row.values.equals(header.values));
    return !Arrays.equals(row.line, header.line) && (isQuoted || header.getWidth() == 1);
  }

  /** pandas names unnamed columns 0, 1 and so on, and rows of small integers permute those. */
  private boolean hasNames(List<String> values) {
    List<String> names = header.listNames();
    return values.equals(names)
        || (String.join("", names).chars().anyMatch(Character::isLetter)
            && values.stream().sorted().toList().equals(names.stream().sorted().toList()));
  }
}
