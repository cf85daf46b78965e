package dev.millrace.runtime.python;

/** The frames that {@code millrace_runner.py} reads and writes, with their parts. */
final class FrameType {
  /** To Python, first: alternating parameter names and values. */
  static final byte PARAMETERS = 'P';

  /**
   * To Python: URI, path, header, delimiter, the flags of {@code FileLayout}, decimal file offset,
   * the start and end of each record, and lines.
   */
  static final byte LINES = 'L';

  /** To Python: URI, path, and rows as {@link RowEncoder} pickles them. */
  static final byte COLUMNS = 'T';

  /** To Python: URI, path, and the columns of a {@link TableEncoder}. */
  static final byte TABLE = 'U';

  /**
   * To Python: a pickled list of tuples. Each has an encoded key and some of its encoded values, or
   * with aggregates a key's columns and its totals.
   */
  static final byte GROUPS = 'V';

  /** From Python: a 32-bit row count above 0, and a {@link ColumnVector} for each column. */
  static final byte PAIRS = 'A';

  /** From Python: alternating keys and values. */
  static final byte RECORDS = 'R';

  /** From Python: output rows. */
  static final byte ROWS = 'W';

  /** From Python: the values of output rows, as {@link DeclaredRows} describes. */
  static final byte DECLARED_ROWS = 'O';

  /** From Python: URI, 64-bit offset, line, reason, and one byte if the exception is declared. */
  static final byte BAD_RECORD = 'B';

  /** From Python, without parts: {@code map} raised for a blank row, which is thus no record. */
  static final byte BLANK_ROW = 'S';

  /** From Python: the URI and 64-bit line number of a tentative header that the job confirmed. */
  static final byte CONFIRMED_HEADER = 'H';

  /** From Python, without parts: it resets the no-progress timeout, as any output does. */
  static final byte PROGRESS = 'G';

  /** From Python: a counter's name and 64-bit amount. */
  static final byte COUNTER = 'C';

  /** From Python: the names of the parameters that the job has read. */
  static final byte READ_PARAMETERS = 'N';

  /**
   * From Python: the 64-bit number of tabs in a scalar key, that key in quotes, and the row's
   * columns.
   */
  static final byte ROW_SHAPE = 'K';

  /** From Python, last: the task's failure message. */
  static final byte ERROR = 'E';

  /** From Python, last: as {@link #ERROR}, if the cause is an errno such as ENOSPC. */
  static final byte RESOURCE_ERROR = 'F';

  /**
   * From Python, last, if the task is complete: the release, such as "Python 3.12", and the version
   * of each installed module, separated by NUL.
   */
  static final byte DONE = 'D';

  private FrameType() {}
}
