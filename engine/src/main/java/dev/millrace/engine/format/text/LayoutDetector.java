package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Text;
import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.InputOption;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.program.TextLayout.DecimalSeparator;
import dev.millrace.engine.program.TextLayout.JsonNames;
import dev.millrace.engine.program.TextLayout.Quoting;
import dev.millrace.engine.program.TextLayout.RepeatedHeader;
import dev.millrace.engine.table.ColumnNames;
import dev.millrace.engine.table.Field;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Completes what the options say about a file's dialect from its first rows. */
final class LayoutDetector {
  /** This many lines are searched for the header, and this many rows show the columns' types. */
  private static final int SAMPLE_ROW_COUNT = 31;

  /** A row with more values is a title only if it does not fit the rows below it. */
  private static final int MAX_TITLE_WIDTH = 2;

  private static final Pattern SEPARATOR_HINT =
      Pattern.compile("(?i)\"?sep=([\\x00-\\x7f&&[^\"\\r]])\"?[,;]*");

  /** A name that starts like a number has a letter that neither exponents nor timestamps have. */
  private static final Pattern COLUMN_NAME =
      Pattern.compile("(?s)|[^-+.\\d].*|.*[\\p{L}_&&[^TZEe]].*");

  /** A value of a single column that has a decimal comma or separates thousands. */
  private static final Pattern NUMBER_WITH_COMMAS =
      Pattern.compile("[-+]?\\d[^,;|\\t]*(,\\d{3})*,\\d[^,;|\\t]*");

  private static final Pattern QUOTED_WORD = Pattern.compile("\"([\\p{L}\\p{N}_]+)\"");
  private static final Pattern WORDS = Pattern.compile("\\p{L}\\D*");

  /** Millrace quotes the value of an only column for these characters, or for outer spaces. */
  private static final Pattern NEEDLESS_QUOTES =
      Pattern.compile("\"(?! )[^,;|\\t\"\\r\\n]+(?<! )\"");

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Two adjacent phrases, as in {@code "red""shoes"}, have a letter or a digit after the pair. */
  private static final Pattern ESCAPED_QUOTE = Pattern.compile("\"(?![\\p{L}\\p{N}])");

  private static final Pattern MISSING_VALUE = Pattern.compile("(?i)n/?a|none|-");
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\{|\\[\\s*(\\{|$))");
  private static final Pattern DELIMITING_COMMA = Pattern.compile("(?<!\\d),(?! )|,(?![\\d ])");

  private final String path;
  private final FirstRows sample;
  private final long sampleOffset;
  private final TextOptions options;
  private final Set<String> requestedNames;
  private boolean isCsv;
  private String delimiters;

  /**
   * @param sampleOffset the number of NULs that precede {@code sample} in the file
   */
  LayoutDetector(String path, FirstRows sample, long sampleOffset, TextOptions options) {
    this.path = path;
    this.sample = sample;
    this.sampleOffset = sampleOffset;
    this.options = options;
    isCsv = options.declaresCsv();
    delimiters =
        options
            .findValue(InputOption.DELIMITER)
            .orElse(options.syntax() == Syntax.CSV ? ",;\t|" : "\t,;|");
    requestedNames =
        options.fields().stream()
            .map(field -> ColumnNames.normalizeName(field.name()))
            .collect(Collectors.toSet());
  }

  /** Returns a file's layout, or null if {@code sample} holds neither its header nor a record. */
  @Nullable TextLayout detectLayout() throws InvalidInputException {
    List<Integer> lineStarts = sample.listLineStarts(0, SAMPLE_ROW_COUNT);
    if (lineStarts.isEmpty()) {
      return null;
    }
    String firstLine = sample.getLineText(lineStarts.getFirst());
    boolean isJson =
        options.syntax() == Syntax.JSON
            || (options.syntax() == null && JSON_START.matcher(firstLine).lookingAt());
    if (isJson && !requestedNames.isEmpty()) {
      return TextLayout.forJson(JsonSample.collectNames(sample, options.fields()));
    }
    if (!options.hasHeader()) {
      boolean hasLines = isJson || PlainLines.isTsvOrJson(sample.bytes(), 0, sample.limit());
      return hasLines && !isCsv ? options.getLineLayout() : detectHeaderlessLayout();
    }
    Matcher hint = SEPARATOR_HINT.matcher(firstLine);
    if (!options.isVerbatim() && hint.matches()) {
      isCsv = true;
      delimiters = options.findValue(InputOption.DELIMITER).orElse(hint.group(1));
      lineStarts = lineStarts.subList(1, lineStarts.size());
    }
    Optional<String> headerLine = options.findValue(InputOption.HEADER_LINE);
    int start;
    if (headerLine.isPresent()) {
      int titleCount = Integer.parseInt(headerLine.get()) - 1;
      start = sample.streamLineStarts(0).skip(titleCount).findFirst().orElse(sample.limit());
    } else if (lineStarts.isEmpty()) {
      start = sample.limit();
    } else {
      start = options.isVerbatim() ? lineStarts.getFirst() : findHeader(lineStarts);
    }
    SampleRow header = isDirective(start) ? parseDirective(start) : parseHeader(start);
    if (header == null && sample.isComplete()) {
      throw new InvalidInputException(
          path, "it has no header" + headerLine.map(" at --header-line "::concat).orElse(""));
    }
    return header == null ? null : createTableLayout(start, header);
  }

  /** The delimiter is the first of those that split the most rows. */
  private @Nullable TextLayout detectHeaderlessLayout() {
    List<SampleRow> rows = List.of();
    for (int index = 0; index < delimiters.length(); index++) {
      char delimiter = delimiters.charAt(index);
      List<SampleRow> candidate =
          sample.parseRows(0, delimiter, detectQuoting(0, delimiter, 0), 0, SAMPLE_ROW_COUNT);
      if (candidate.isEmpty()) {
        return null;
      }
      if (rows.isEmpty()
          || countSplitRows(candidate) * rows.size() > countSplitRows(rows) * candidate.size()
          || (isCsv && explainsStrayQuotes(candidate, rows))
          || (rows.getFirst().delimiter == ','
              && (delimiter == ';'
                  ? hasCommasOnlyInValues(candidate)
                  : enclosesCommas(candidate, rows)))) {
        rows = candidate;
      }
    }
    char delimiter = rows.getFirst().delimiter;
    Quoting quoting = detectQuoting(0, delimiter, 0);
    if (!isCsv && (quoting == Quoting.NONE || !isCsvTable(rows))) {
      return options.getLineLayout();
    }
    int width = findCommonWidth(rows);
    return new TextLayout(
        Syntax.CSV,
        delimiter,
        options.getCsvDelimiter(),
        quoting,
        null,
        JsonNames.NONE,
        isCsv && !options.declaresOnlyDelimiter() ? 0 : width,
        provesQuoting(rows, width),
        hasNumericFirstColumn(rows));
  }

  /** Returns whether the quotes that are stray in {@code otherRows} enclose fields of a table. */
  private static boolean explainsStrayQuotes(List<SampleRow> rows, List<SampleRow> otherRows) {
    return hasStrayQuote(otherRows)
        && !hasStrayQuote(rows)
        && rows.getFirst().getWidth() > 1
        && hasEqualWidths(rows);
  }

  private static boolean hasStrayQuote(List<SampleRow> rows) {
    return rows.stream().anyMatch(row -> row.hasStrayQuote || row.isMalformed);
  }

  private static boolean hasNumericFirstColumn(List<SampleRow> rows) {
    List<SampleRow> lines =
        rows.stream()
            .filter(row -> !Bytes.containsByte(row.line, 0, row.line.length, (byte) '\n'))
            .toList();
    return lines.size() > 1 && lines.stream().allMatch(LayoutDetector::isNumeric);
  }

  /** Returns the least of the most frequent widths. */
  private static int findCommonWidth(List<SampleRow> rows) {
    List<Integer> widths = rows.stream().map(SampleRow::getWidth).toList();
    return Collections.max(
        widths,
        Comparator.<Integer>comparingInt(width -> Collections.frequency(widths, width))
            .thenComparing(Comparator.reverseOrder()));
  }

  private static long countSplitRows(List<SampleRow> rows) {
    return rows.stream().filter(row -> row.getWidth() > 1).count();
  }

  /**
   * Returns whether {@code rows}, split at bars or tabs, may be a table whose values hold the
   * commas. Even commas in the first or last value instead precede a list or follow a composite
   * key.
   */
  private static boolean enclosesCommas(List<SampleRow> rows, List<SampleRow> commaRows) {
    int width = rows.getFirst().getWidth();
    return width > 1
        && hasEqualWidths(rows)
        && commaRows.stream().noneMatch(row -> row.hasQuotedField)
        && commaRows.stream().anyMatch(row -> row.getWidth() <= width)
        && (!hasEqualWidths(commaRows)
            || hasCommasOnlyInValues(rows)
            || rows.stream()
                .noneMatch(row -> (row.values.getFirst() + row.values.getLast()).contains(",")));
  }

  private static boolean hasEqualWidths(List<SampleRow> rows) {
    return rows.stream().mapToInt(SampleRow::getWidth).distinct().count() == 1;
  }

  private static boolean hasCommasOnlyInValues(List<SampleRow> rows) {
    return countSplitRows(rows) == rows.size()
        && rows.stream()
            .filter(row -> !row.hasQuotedField)
            .flatMap(row -> row.values.stream())
            .noneMatch(DELIMITING_COMMA.asPredicate());
  }

  /**
   * Prose, logs and code have commas too, but in rows of unequal widths, before a space or an LF.
   */
  private static boolean isCsvTable(List<SampleRow> rows) {
    if (rows.stream().allMatch(MultiLineRecords::hasInnerRecord)) {
      return false; // Only the joined lines themselves would suggest joining them.
    }
    if (rows.size() > 1 && hasEqualWidths(rows)) {
      return rows.getFirst().getWidth() > 1;
    }
    return 2 * countSplitRows(rows) > rows.size()
        && rows.stream().noneMatch(row -> row.paddedFieldCount > 0 || row.hasStrayQuote)
        && (rows.size() == 1 || rows.stream().anyMatch(row -> row.countValues() > 1));
  }

  /** Returns the offset of the header, which is one of {@code lineStarts}. */
  private int findHeader(List<Integer> lineStarts) throws InvalidInputException {
    for (int start : lineStarts) {
      if (isDirective(start)) {
        return start;
      } else if (!sample.getLineText(start).startsWith("#")) {
        break;
      }
    }
    return requestedNames.isEmpty() ? findRowBelowTitle(lineStarts) : findRowWithNames(lineStarts);
  }

  /**
   * Of rows with equally many names, a title such as "Campaign,All" has at most half the values.
   */
  private int findRowWithNames(List<Integer> lineStarts) {
    int bestStart = lineStarts.getFirst();
    int bestCount = 0;
    int bestValueCount = 0;
    for (int start : lineStarts) {
      SampleRow row = parseRow(start);
      int count = row == null ? 0 : countRequestedNames(row);
      if (row == null || count == 0 || count < bestCount) {
        continue;
      }
      if (count > bestCount || (row.countValues() >= 2 * bestValueCount && fillsTable(row))) {
        bestStart = start;
        bestCount = count;
        bestValueCount = row.countValues();
        if (count == requestedNames.size() && fillsTable(row)) {
          break;
        }
      }
    }
    return bestStart;
  }

  /** Returns whether {@code row} has the width of the rows below it, and mostly values. */
  private boolean fillsTable(SampleRow row) {
    return 2 * row.countValues() > row.getWidth() && hasWidthOfNextRows(row, SAMPLE_ROW_COUNT);
  }

  /** A title has at most half as many values as the header. A pandas index has no name. */
  private int findRowBelowTitle(List<Integer> lineStarts) throws InvalidInputException {
    int firstStart = lineStarts.getFirst();
    int titleWidth = 1;
    int ambiguousStart = -1;
    int expectedRecordStart = sample.findNextLine(firstStart);
    for (int start : lineStarts) {
      SampleRow row = parseRow(start);
      if (row == null
          || (start == firstStart && row.countValues() > 0 && row.values.getFirst().isEmpty())) {
        break;
      }
      if (start > firstStart
          && start == lineStarts.get(1)
          && isBelowQuotedName(row)
          && mayNameNumbers(row)) {
        throw createAmbiguousHeaderError(start);
      }
      if (start > firstStart
          && row.countValues() >= 2 * titleWidth
          && !row.values.getFirst().startsWith("# ")
          && !isBelowQuotedName(row)
          && (COLUMN_NAME.matcher(row.values.getFirst()).matches()
              || start != expectedRecordStart
              || !matchesNextRows(row))
          && hasWidthOfNextRows(row, SAMPLE_ROW_COUNT)) {
        if (row.values.stream().allMatch(COLUMN_NAME.asMatchPredicate())) {
          return start;
        }
        // A record, or the header of a pivot table, whose names are years or dates.
        ambiguousStart = start;
      }
      if (ColumnTypes.isNumber(row.values.getFirst())) {
        expectedRecordStart = row.nextStart;
      }
      if (!row.isComment() || hasWidthOfNextRows(row, 1)) {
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

  /**
   * Returns whether the first line is the name of an only column as Millrace writes it, in quotes
   * and with an LF, and {@code row} is a value. A writer that quotes such a title also quotes the
   * header.
   */
  private boolean isBelowQuotedName(SampleRow row) {
    return row.line[0] != '"'
        && mayOccurUnquoted(row.delimiter)
        && findQuotedName().filter(HeaderPattern::isLowerCaseName).isPresent();
  }

  /** Returns whether {@code row} has only names, unlike the values below, and one heads numbers. */
  private boolean mayNameNumbers(SampleRow row) {
    List<SampleRow> rows = listRowsOfEqualWidth(row);
    return hasWidthOfNextRows(row, SAMPLE_ROW_COUNT)
        && row.values.stream().allMatch(COLUMN_NAME.asMatchPredicate())
        && new ColumnTypes(List.of(), row, rows).numericColumnIndex >= 0
        && !resemblesRecord(row, rows);
  }

  /** Returns the word of a first line that has one in quotes, and ends with an LF alone. */
  private Optional<String> findQuotedName() {
    Matcher name = QUOTED_WORD.matcher(sample.getLineText(0));
    return name.matches() && sample.bytes()[sample.findNextLine(0) - 2] == '"'
        ? Optional.of(name.group(1))
        : Optional.empty();
  }

  /** Returns whether a value of a single column needs no quotes for {@code delimiter}. */
  private boolean mayOccurUnquoted(char delimiter) {
    return delimiter != '\t' && !(isCsv && delimiter == ',');
  }

  /** Returns whether {@code row} and the rows below it are one number each, or share a text. */
  private boolean matchesNextRows(SampleRow row) {
    List<SampleRow> rows = listRowsOfEqualWidth(row);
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

  private TextLayout createTableLayout(int start, SampleRow header) throws InvalidInputException {
    char delimiter = header.delimiter;
    int width = header.getWidth();
    Quoting quoting = detectQuoting(start, delimiter, width);
    boolean isQuoted = quoting.opensField();

    var title = new FirstRows(sample.bytes(), start, true);
    List<byte[]> titleLines = title.streamLineStarts(0).map(title::copyLine).toList();
    List<SampleRow> rows =
        sample.parseRows(header.nextStart, delimiter, quoting, width, SAMPLE_ROW_COUNT);
    rows.removeIf(row -> titleLines.stream().anyMatch(line -> Arrays.equals(line, row.line)));
    var types = new ColumnTypes(options.fields(), header, rows);
    List<SampleRow> titleRows = title.parseRows(0, delimiter, quoting, width, Integer.MAX_VALUE);
    if (!isDirective(start) && options.findValue(InputOption.HEADER_LINE).isEmpty()) {
      checkTitle(titleRows, start, header, rows, types);
      boolean hasExactName =
          options.fields().stream().anyMatch(field -> header.values.contains(field.name()));
      if (width == 1 && !options.isVerbatim() && !hasExactName) {
        checkSingleColumnHeader(header, rows);
      }
      if (title.streamLineStarts(0).anyMatch(lineStart -> startsTable(title, lineStart, header))) {
        throw createAmbiguousHeaderError(start);
      }
    }
    boolean hasCrLf = sample.bytes()[header.nextStart - 2] == '\r';
    DecimalSeparator separator =
        options
            .findValue(InputOption.DECIMAL_SEPARATOR)
            .map(DecimalSeparator::valueOf)
            .orElse(types.detectDecimalSeparator(delimiter, hasCrLf));
    boolean isPadded = isQuoted && width > 1 && header.paddedFieldCount == width - 1;
    return new TextLayout(
        isQuoted ? Syntax.CSV : options.declaresLines() ? Syntax.LINES : Syntax.DELIMITED,
        delimiter,
        width > 1 && !options.declaresLines() ? delimiter : options.getCsvDelimiter(),
        quoting,
        new TextLayout.Header(
            header.line,
            header.values,
            sampleOffset + header.nextStart,
            titleLines,
            titleRows.stream()
                .filter(row -> !mayBeRecord(row, types))
                .map(row -> row.line)
                .toList(),
            isPadded,
            separator,
            options
                .findValue(InputOption.REPEATED_HEADER)
                .map(RepeatedHeader::valueOf)
                .orElse(types.isValidRecord(header.values) ? null : RepeatedHeader.SKIP),
            types.isBlankRowValid(),
            mayHaveEmptyTextAmongNumbers(header, rows, types),
            types.isEmptyLineNull(),
            isDirective(start),
            types.numericColumnIndex,
            createRecordTest(types, header, rows)),
        JsonNames.NONE,
        isQuoted && !isCsv && !header.hasQuotedField ? width : 0,
        provesQuoting(rows, width),
        false);
  }

  /**
   * Returns whether a job that maps lines reads a column of numbers as Millrace writes it, in which
   * {@code ""} is a null or an empty text. A writer that quotes numbers too may pad with such rows.
   */
  private boolean mayHaveEmptyTextAmongNumbers(
      SampleRow header, List<SampleRow> rows, ColumnTypes types) {
    return requestedNames.isEmpty()
        && header.getWidth() == 1
        && hasNeedlessQuotes(header)
        && types.numericColumnIndex >= 0
        && rows.stream().anyMatch(row -> isNumeric(row) && !row.hasQuotedField);
  }

  /** Returns whether the only name is quoted without need and ends with an LF, as in an output. */
  private boolean hasNeedlessQuotes(SampleRow header) {
    return header.hasQuotedField
        && !header.values.getFirst().contains(",")
        && sample.bytes()[header.nextStart - 2] == '"';
  }

  /** A job that maps lines may read by index, and so accept every width of the first rows. */
  private Predicate<List<String>> createRecordTest(
      ColumnTypes types, SampleRow header, List<SampleRow> rows) {
    if (options.fields().stream().anyMatch(field -> field.kind() != Field.Kind.ANY)) {
      return types::isValidRecord;
    }
    Set<Integer> widths = new HashSet<>(Set.of(header.getWidth()));
    if (requestedNames.isEmpty()) {
      rows.stream().map(SampleRow::getWidth).filter(width -> width > 1).forEach(widths::add);
    }
    return values -> widths.contains(values.size());
  }

  private static boolean provesQuoting(List<SampleRow> rows, int width) {
    return (hasQuotedDelimiter(rows, width) || hasEscapedQuote(rows, width))
        && !hasStrayQuote(rows);
  }

  /**
   * Returns whether a row of one line has a quoted value with a quote, which only writers escape.
   */
  private static boolean hasEscapedQuote(List<SampleRow> rows, int width) {
    return streamWholeLines(rows, width)
        .filter(row -> row.provesDoubleQuoting)
        .flatMap(row -> row.values.stream())
        .anyMatch(ESCAPED_QUOTE.asPredicate());
  }

  /** Returns whether a row of one line has {@code width} fields only if quotes are not data. */
  private static boolean hasQuotedDelimiter(List<SampleRow> rows, int width) {
    return streamWholeLines(rows, width)
        .anyMatch(
            row -> Bytes.countByte(row.line, 0, row.line.length, (byte) row.delimiter) >= width);
  }

  /** Returns the rows of one line that have {@code width} fields. */
  private static Stream<SampleRow> streamWholeLines(List<SampleRow> rows, int width) {
    return rows.stream()
        .filter(
            row ->
                row.getWidth() == width
                    && !Bytes.containsByte(row.line, 0, row.line.length, (byte) '\n'));
  }

  /**
   * Fails if {@code header} may be a title, because the next text follows an empty line or a
   * comment, or has only numbers below it. A column may have nulls, so a later text needs both, as
   * does any below a name such as "country".
   */
  private void checkSingleColumnHeader(SampleRow header, List<SampleRow> rows)
      throws InvalidInputException {
    SampleRow previous = header;
    // Below a name that is quoted without need, as Millrace writes it, "" is an empty text.
    boolean hasQuotedName = hasNeedlessQuotes(header);
    boolean hasLowerCaseName = HeaderPattern.isLowerCaseName(header.values.getFirst());
    boolean needsBothSigns = hasLowerCaseName;
    boolean quotesAllTexts =
        rows.stream()
            .anyMatch(row -> NEEDLESS_QUOTES.matcher(new String(row.line, UTF_8)).matches());
    for (int index = 0; index + 1 < rows.size() && !isNumeric(rows.get(index)); index++) {
      SampleRow row = rows.get(index);
      // A writer that quotes a title without need also quotes the header and the other texts.
      boolean isOwnSpelling = hasQuotedName && !(row.hasQuotedField && quotesAllTexts);
      // In a sorted output, a text above numbers starts with no letter. An ID has digits.
      if (isText(row)
          && !row.isComment()
          && (!isOwnSpelling
              || (!hasLowerCaseName && WORDS.matcher(row.values.getFirst()).matches()))
          && !Arrays.equals(row.line, header.line)) {
        int start = findNextRowStart(previous);
        // Equal gaps before and after a row are double spacing.
        boolean followsGap =
            start - previous.nextStart > findNextRowStart(row) - row.nextStart
                || previous.isComment()
                || (previous.countValues() == 0 && (!hasQuotedName || row.hasQuotedField));
        List<SampleRow> laterRows = rows.subList(index + 1, rows.size());
        boolean isAboveNumbers =
            laterRows.stream().anyMatch(LayoutDetector::isNumeric)
                && laterRows.stream().noneMatch(LayoutDetector::isText);
        if ((followsGap && !isOwnSpelling && row.listNames().equals(header.listNames()))
            || (requestedNames.isEmpty()
                && ((needsBothSigns || isOwnSpelling)
                    ? followsGap && isAboveNumbers
                    : followsGap || isAboveNumbers))) {
          throw createAmbiguousHeaderError(start);
        }
        needsBothSigns |= !isOwnSpelling;
      }
      previous = row;
    }
  }

  private int findNextRowStart(SampleRow row) {
    return sample.listLineStarts(row.nextStart, 1).stream().findFirst().orElse(sample.limit());
  }

  private static boolean isNumeric(SampleRow row) {
    String value = row.values.getFirst();
    return ColumnTypes.isNumberOrTime(value) || ColumnTypes.isNumber(value);
  }

  private static boolean isText(SampleRow row) {
    String value = row.values.getFirst();
    return !isNumeric(row)
        && !CellColumn.isNullSpelling(Text.of(value))
        && !MISSING_VALUE.matcher(value).matches();
  }

  /** Fails if a line above the header at {@code start} may be a record, or the real header. */
  private void checkTitle(
      List<SampleRow> titleRows,
      int start,
      SampleRow header,
      List<SampleRow> rows,
      ColumnTypes types)
      throws InvalidInputException {
    // Without names, only numbers below the header or a gap above it tell it from a record.
    // Numbers do not if the name above them starts with a digit, as "2XL" above 42.
    boolean needsGap =
        requestedNames.isEmpty()
            && (types.numericColumnIndex < 0
                || header.values.get(types.numericColumnIndex).matches("\\d.*"));
    for (SampleRow row : titleRows) {
      boolean isGap = row.isComment() || row.countValues() == 0 || isSeparatorHint(row);
      boolean mayBeHeader =
          (!isGap && row.nextStart < start && header.values.containsAll(row.values))
              || (row.nextStart == start
                  && !isGap
                  && (needsGap || mayNameOnlyColumn(row, header, rows)));
      if (mayBeHeader || mayBeRecord(row, types)) {
        throw createAmbiguousHeaderError(start);
      }
    }
  }

  /** The values below such a name may hold the delimiters that make them look like a table. */
  private boolean mayNameOnlyColumn(SampleRow titleRow, SampleRow header, List<SampleRow> rows) {
    return requestedNames.isEmpty()
        && mayOccurUnquoted(titleRow.delimiter)
        && titleRow.getWidth() == 1
        && (HeaderPattern.isLowerCaseName(new String(titleRow.line, UTF_8))
            || (titleRow.nextStart == sample.findNextLine(0)
                && (findQuotedName().isPresent()
                    ? header.line[0] != '"'
                    : resemblesRecord(header, rows))));
  }

  /** Returns whether a name equals a value of its column except for digits, as c1 does c2. */
  private static boolean resemblesRecord(SampleRow header, List<SampleRow> rows) {
    List<String> names = maskDigits(header);
    return rows.stream()
        .filter(
            row -> row.getWidth() == names.size() && !row.listNames().equals(header.listNames()))
        .map(LayoutDetector::maskDigits)
        .anyMatch(
            values ->
                IntStream.range(0, names.size())
                    .anyMatch(
                        index ->
                            !names.get(index).isEmpty()
                                && names.get(index).equals(values.get(index))));
  }

  private static List<String> maskDigits(SampleRow row) {
    return row.values.stream().map(value -> DIGITS.matcher(value).replaceAll("0")).toList();
  }

  /**
   * Returns whether a line of {@code title} is the header of an earlier table, which may have other
   * columns than {@code header}. One shared name alone is no evidence: "Campaign,Summer" is a
   * title.
   */
  private boolean startsTable(FirstRows title, int lineStart, SampleRow header) {
    SampleRow first = parseRow(lineStart);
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
    return (sharedNameCount == 1 || requestedNames.isEmpty())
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

  private boolean mayBeRecord(SampleRow titleRow, ColumnTypes types) {
    return (!requestedNames.isEmpty()
            || types.numericColumnIndex >= 0
            || 2 * titleRow.countValues() > titleRow.getWidth())
        && !isSeparatorHint(titleRow)
        && types.isValidRecord(titleRow.values);
  }

  private static boolean isSeparatorHint(SampleRow row) {
    return SEPARATOR_HINT.matcher(new String(row.line, UTF_8)).matches();
  }

  private boolean isDirective(int start) {
    return !options.isVerbatim()
        && start < sample.limit()
        && sample.getLineText(start).startsWith(RecordFilter.FIELDS_DIRECTIVE);
  }

  /** Logs in the W3C format separate their names by spaces, and their values by spaces or tabs. */
  private SampleRow parseDirective(int start) {
    String directive = sample.getLineText(start);
    String firstRecord =
        sample.listLineStarts(start, SAMPLE_ROW_COUNT).stream()
            .map(sample::getLineText)
            .filter(line -> !line.startsWith("#"))
            .findFirst()
            .orElse(directive);
    char delimiter = directive.contains(",") ? ',' : firstRecord.contains("\t") ? '\t' : ' ';
    String names =
        String.join(String.valueOf(delimiter), RecordFilter.splitDirectiveNames(directive));
    return new SampleRow(names.getBytes(UTF_8), delimiter, null, sample.findNextLine(start));
  }

  /**
   * Names and values have commas too, as in "Campaign;Cost, EUR" above "c1;1,50". Another delimiter
   * that fits the first rows as well wins if they have no other commas; otherwise the job fails.
   */
  private @Nullable SampleRow parseHeader(int start) throws InvalidInputException {
    SampleRow header = parseRow(start);
    if (header == null || header.delimiter != ',' || options.isVerbatim()) {
      return header;
    }
    for (int index = 0; index < delimiters.length(); index++) {
      for (SampleRow other : parseRows(start, delimiters.charAt(index), 1)) {
        if (other.delimiter == ','
            || other.getWidth() == 1
            || other.hasStrayQuote
            || countRequestedNames(other) < countRequestedNames(header)) {
          continue;
        }
        List<SampleRow> rows = listRowsOfEqualWidth(other);
        int advantage = rows.size() - listRowsOfEqualWidth(header).size();
        if (rows.isEmpty() || advantage < 0) {
          continue;
        }
        if (advantage > 0
            || (hasCommasOnlyInValues(List.of(other)) && hasCommasOnlyInValues(rows))) {
          return other;
        }
        throw new InvalidInputException(
            path,
            "both ',' and '%c' divide its header and first rows evenly; pass --delimiter"
                .formatted(other.delimiter));
      }
    }
    return header;
  }

  private List<SampleRow> listRowsOfEqualWidth(SampleRow header) {
    return parseRows(header.nextStart, header.delimiter, SAMPLE_ROW_COUNT).stream()
        .filter(row -> row.getWidth() == header.getWidth())
        .toList();
  }

  /** Prefers a delimiter that yields requested names, then one that the next row agrees with. */
  private @Nullable SampleRow parseRow(int start) {
    return delimiters
        .chars()
        .mapToObj(delimiter -> parseRows(start, (char) delimiter, 1))
        .flatMap(List::stream)
        .max(
            Comparator.comparingInt(this::countRequestedNames)
                .thenComparing(row -> hasWidthOfNextRows(row, 1))
                .thenComparing(row -> row.getWidth() > 1))
        .orElse(null);
  }

  private int countRequestedNames(SampleRow row) {
    return (int)
        row.values.stream()
            .map(ColumnNames::normalizeName)
            .filter(requestedNames::contains)
            .distinct()
            .count();
  }

  /** Returns whether most of the {@code maxCount} rows below {@code row} have its width. */
  private boolean hasWidthOfNextRows(SampleRow row, int maxCount) {
    List<SampleRow> rows =
        row.getWidth() > 1 ? parseRows(row.nextStart, row.delimiter, maxCount) : List.of();
    return 2 * rows.stream().filter(next -> next.getWidth() == row.getWidth()).count()
        > rows.size();
  }

  /** Parses rows before the quoting is known: with quotes, unless the first is then malformed. */
  private List<SampleRow> parseRows(int start, char delimiter, int maxCount) {
    Quoting quoting = options.findQuoting().orElse(Quoting.DOUBLE);
    List<SampleRow> rows = sample.parseRows(start, delimiter, quoting, 0, maxCount);
    return !rows.isEmpty() && rows.getFirst().isMalformed
        ? sample.parseRows(start, delimiter, detectQuoting(start, delimiter, 0), 0, maxCount)
        : rows;
  }

  /**
   * Unless CSV is declared, tabs and bars imply quoting only if the row starts with a quote.
   *
   * @param width the header's, or 0 if none is known
   */
  private Quoting detectQuoting(int start, char delimiter, int width) {
    if (options.findQuoting().isPresent()) {
      return options.findQuoting().get();
    }
    boolean isImplied =
        isCsv || delimiter == ',' || delimiter == ';' || sample.getLineText(start).startsWith("\"");
    return isImplied || width > 0
        ? sample.detectQuoting(start, delimiter, width, isImplied)
        : Quoting.NONE;
  }
}
