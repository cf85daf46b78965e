package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.CsvParser;
import dev.millrace.api.internal.ParsedLines;
import dev.millrace.engine.input.StorageFailures;
import java.util.HashMap;
import java.util.Map;

/**
 * Fails a job that parses CSV in a file that was divided into lines, if a line of the split has an
 * unbalanced quote, even one that the job ignored: its neighbors may be parts of its record.
 */
final class FragmentCheck {
  /** The first such line before the job's first CSV call, for each usual delimiter. */
  private final Map<Character, Long> earlierOffsetsByDelimiter = new HashMap<>();

  /** Checks a block that the job has mapped. */
  void checkBlock(LineBlock block) {
    FileState file = block.file;
    int textDelimiter = ParsedLines.takeDelimiter(block.bytes);
    if (Dialect.isCsv(block.dialect)) {
      file.usedCsvDialect = block.dialect;
    } else if (textDelimiter != ParsedLines.NO_DELIMITER) {
      file.usedCsvDialect = Dialect.ofCsv((char) textDelimiter);
    }
    if (block.getLineCount() == 0 || file.isReadAs(file.usedCsvDialect)) {
      return;
    }
    if (file.usedCsvDialect == Dialect.NONE) {
      if (!file.layout.isCsv()) {
        recordFragments(block);
      }
      return;
    }
    char delimiter = Dialect.getDelimiter(file.usedCsvDialect);
    Long earlierOffset = earlierOffsetsByDelimiter.get(delimiter);
    if (earlierOffset != null) {
      throw createFailure(file, earlierOffset);
    }
    if (!Dialect.isCsv(block.dialect)) {
      CsvParser parser = file.layout.createCsvParser(delimiter);
      for (int index = 0; index < block.getLineCount(); index++) {
        int start = block.getLineStart(index);
        if (parser.mayBeFragment(block.bytes, start, block.getLineEnd(index))) {
          throw createFailure(file, block.baseOffset + start);
        }
      }
    }
  }

  private void recordFragments(LineBlock block) {
    byte[] bytes = block.bytes;
    int start = block.getLineStart(0);
    int end = block.positions[block.getLastSeparator(block.getLineCount() - 1)] + 1;
    if (!CsvEvidence.mayBeCsv(bytes, start, end)) {
      return;
    }
    while (earlierOffsetsByDelimiter.size() < CsvEvidence.DELIMITERS.length()
        && (start = CsvEvidence.findIrregularLine(bytes, start, end)) < end) {
      int lineFeed = Bytes.findByte(bytes, start, end, (byte) '\n');
      int lineEnd = RecordFilter.removeCarriageReturn(bytes, start, lineFeed);
      for (char delimiter : CsvEvidence.DELIMITERS.toCharArray()) {
        if (new CsvParser(delimiter).mayBeFragment(bytes, start, lineEnd)) {
          earlierOffsetsByDelimiter.putIfAbsent(delimiter, block.baseOffset + start);
        }
      }
      start = lineFeed + 1;
    }
  }

  private static RuntimeException createFailure(FileState file, long offset) {
    return StorageFailures.toTaskFailure(
        InvalidInputException.forUnbalancedQuote(file.uri, offset));
  }
}
