package dev.millrace.format.text;

import static dev.millrace.format.text.RowSplitter.SAMPLE_ROW_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Text;
import dev.millrace.api.internal.Bytes;
import dev.millrace.format.record.TextLayout.Quoting;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the header below any title, and refuses a file in which another line may be the header. */
record HeaderSearch(String path, FirstRows sample, RowSplitter splitter) {
  /** A row with more values is a title only if it does not fit the rows below it. */
  private static final int MAX_TITLE_WIDTH = 2;

  /** A name that starts like a number has a letter that neither exponents nor timestamps have. */
  private static final Pattern COLUMN_NAME =
      Pattern.compile("(?s)|[^-+.\\d].*|.*[\\p{L}_&&[^TZEe]].*");

  /** A value of a single column that has a decimal comma or separates thousands. */
  private static final Pattern NUMBER_WITH_COMMAS =
      Pattern.compile("[-+]?\\d[^,;|\\t]*(,\\d{3})*,\\d[^,;|\\t]*");

  private static final Pattern QUOTED_NAME = Pattern.compile("\"([^\"]|\"\")*+\"");
  private static final Pattern MISSING_VALUE = Pattern.compile("(?i)n/?a|none|-");

  /** Returns whether the file has the name and the first line of an output with one column. */
  private boolean isSingleColumnOutput() {
    return TextOptions.isPartFile(path) && QUOTED_NAME.matcher(sample.getLineText(0)).matches();
  }

  /** Returns the offset of the header, which is one of {@code lineStarts}. */
  int findHeader(List<Integer> lineStarts) throws InvalidInputException {
    if (isSingleColumnOutput()) {
      return 0;
    }
    for (int start : lineStarts) {
      if (sample.isDirective(start)) {
        return start;
      } else if (!sample.getLineText(start).startsWith("#")) {
        break;
      }
    }
    return splitter.requestedNames.isEmpty()
        ? findRowBelowTitle(lineStarts)
        : findRowWithNames(lineStarts);
  }

  /**
   * Of rows with equally many names, a title such as "Campaign,All" has at most half the values.
   */
  private int findRowWithNames(List<Integer> lineStarts) {
    int bestStart = lineStarts.getFirst();
    int bestCount = 0;
    int bestValueCount = 0;
    for (int start : lineStarts) {
      SampleRow row = splitter.parseRow(start);
      int count = row == null ? 0 : splitter.countRequestedNames(row);
      if (row == null || count == 0 || count < bestCount) {
        continue;
      }
      if (count > bestCount || (row.countValues() >= 2 * bestValueCount && fillsTable(row))) {
        bestStart = start;
        bestCount = count;
        bestValueCount = row.countValues();
        if (count == splitter.requestedNames.size() && fillsTable(row)) {
          break;
        }
      }
    }
    return bestStart;
  }

  /** Returns whether {@code row} has the width of the rows below it, and mostly values. */
  private boolean fillsTable(SampleRow row) {
    return 2 * row.countValues() > row.getWidth()
        && splitter.hasWidthOfNextRows(row, SAMPLE_ROW_COUNT);
  }

  /** A title has at most half as many values as the header. A pandas index has no name. */
  private int findRowBelowTitle(List<Integer> lineStarts) throws InvalidInputException {
    int firstStart = lineStarts.getFirst();
    int titleWidth = 1;
    int ambiguousStart = -1;
    int expectedRecordStart = sample.findNextLine(firstStart);
    for (int start : lineStarts) {
      SampleRow row = splitter.parseRow(start);
      if (row == null
          || (start == firstStart && row.countValues() > 0 && row.values.getFirst().isEmpty())) {
        break;
      }
      if (start > firstStart
          && row.countValues() >= 2 * titleWidth
          && !row.values.getFirst().startsWith("# ")
          && (COLUMN_NAME.matcher(row.values.getFirst()).matches()
              || start != expectedRecordStart
              || !matchesNextRows(row))
          && splitter.hasWidthOfNextRows(row, SAMPLE_ROW_COUNT)) {
        if (row.values.stream().allMatch(COLUMN_NAME.asMatchPredicate())) {
          return start;
        }
        // A record, or the header of a pivot table, whose names are years or dates.
        ambiguousStart = start;
      }
      if (ColumnTypes.isNumber(row.values.getFirst())) {
        expectedRecordStart = row.nextStart;
      }
      if (!row.isComment() || splitter.hasWidthOfNextRows(row, 1)) {
        titleWidth = Math.max(titleWidth, row.countValues());
      }
      if (titleWidth > MAX_TITLE_WIDTH && fillsTable(row)) {
        break;
      }
    }
    if (ambiguousStart >= 0) {
      throw createAmbiguousHeaderError(ambiguousStart);
    }
    return firstStart;
  }

  /** Returns whether {@code row} and the rows below it are one number each, or share a text. */
  private boolean matchesNextRows(SampleRow row) {
    List<SampleRow> rows = splitter.listRowsOfEqualWidth(row);
    return Stream.concat(Stream.of(row), rows.stream())
            .allMatch(next -> NUMBER_WITH_COMMAS.matcher(new String(next.line, UTF_8)).matches())
        || IntStream.range(0, row.getWidth())
            .filter(index -> row.values.get(index).chars().anyMatch(Character::isLetter))
            .anyMatch(
                index ->
                    rows.stream()
                        .filter(next -> !next.values.equals(row.values))
                        .anyMatch(next -> next.values.get(index).equals(row.values.get(index))));
  }

  /** Fails if a line of {@code title} may be a record, the real header or an earlier table's. */
  void checkTitle(FirstRows title, List<SampleRow> titleRows, SampleRow header, ColumnTypes types)
      throws InvalidInputException {
    int start = title.limit();
    for (SampleRow row : titleRows) {
      boolean mayBeHeader =
          row.isTitle()
              && !row.isComment()
              && row.nextStart < start
              && header.values.containsAll(row.values);
      if (mayBeHeader || types.mayBeRecord(row)) {
        throw createAmbiguousHeaderError(start);
      }
    }
    if (title.streamLineStarts(0).anyMatch(lineStart -> startsTable(title, lineStart, header))) {
      throw createAmbiguousHeaderError(start);
    }
  }

  /**
   * Fails if {@code header} may be a title, because the next text follows an empty line or a
   * comment, or has only numbers below it. A column may have nulls, so a later text needs both, as
   * does any below a name such as "country".
   */
  void checkSingleColumnHeader(SampleRow header, List<SampleRow> rows)
      throws InvalidInputException {
    if (isSingleColumnOutput()) {
      return;
    }
    SampleRow previous = header;
    boolean needsBothSigns = HeaderPattern.isLowerCaseName(header.values.getFirst());
    for (int index = 0; index + 1 < rows.size() && !rows.get(index).isNumeric(); index++) {
      SampleRow row = rows.get(index);
      if (isText(row) && !row.isComment() && !Arrays.equals(row.line, header.line)) {
        int start = findNextRowStart(previous);
        // Equal gaps before and after a row are double spacing.
        boolean followsGap =
            start - previous.nextStart > findNextRowStart(row) - row.nextStart
                || previous.isComment()
                || previous.countValues() == 0;
        List<SampleRow> laterRows = rows.subList(index + 1, rows.size());
        boolean isAboveNumbers =
            laterRows.stream().anyMatch(SampleRow::isNumeric)
                && laterRows.stream().noneMatch(HeaderSearch::isText);
        if ((followsGap && row.listNames().equals(header.listNames()))
            || (splitter.requestedNames.isEmpty()
                && (needsBothSigns
                    ? followsGap && isAboveNumbers
                    : followsGap || isAboveNumbers))) {
          throw createAmbiguousHeaderError(start);
        }
        needsBothSigns = true;
      }
      previous = row;
    }
  }

  private int findNextRowStart(SampleRow row) {
    return sample.listLineStarts(row.nextStart, 1).stream().findFirst().orElse(sample.limit());
  }

  private static boolean isText(SampleRow row) {
    String value = row.values.getFirst();
    return !row.isNumeric()
        && !CellColumn.isNullSpelling(Text.of(value))
        && !MISSING_VALUE.matcher(value).matches();
  }

  /**
   * Returns whether a line of {@code title} is the header of an earlier table, which may have other
   * columns than {@code header}. One shared name alone is no evidence: "Campaign,Summer" is a
   * title.
   */
  private boolean startsTable(FirstRows title, int lineStart, SampleRow header) {
    SampleRow first = splitter.parseRow(lineStart);
    if (first == null || first.isComment() || first.countValues() < 2) {
      return false;
    }
    List<SampleRow> rows =
        title
            .parseRows(first.nextStart, first.delimiter, Quoting.DOUBLE, 0, SAMPLE_ROW_COUNT)
            .stream()
            .filter(row -> row.getWidth() == first.getWidth() && row.countValues() > 1)
            .toList();
    List<String> names = first.listNames();
    long sharedNameCount =
        header.listNames().stream().filter(name -> !name.isEmpty() && names.contains(name)).count();
    if (sharedNameCount > 1) {
      return !rows.isEmpty();
    }
    return (sharedNameCount == 1 || splitter.requestedNames.isEmpty())
        && rows.size() > 1
        && (first.countValues() > MAX_TITLE_WIDTH
            || IntStream.range(0, first.getWidth())
                .anyMatch(
                    index ->
                        rows.stream()
                            .allMatch(row -> ColumnTypes.isNumber(row.values.get(index)))));
  }

  private InvalidInputException createAmbiguousHeaderError(int start) {
    return new InvalidInputException(
        path,
        ("line %d looks like the header, but a line above it may be a record, the header or a"
                + " title. Pass --header-line N; the lines above line N are then skipped")
            .formatted(Bytes.countByte(sample.bytes(), 0, start, (byte) '\n') + 1));
  }
}
