package dev.millrace.format.parquet;

/** A file is corrupt or uses an unsupported feature. {@link ParquetReader} adds the file's name. */
final class InvalidParquetException extends RuntimeException {

  InvalidParquetException(String problem) {
    super(problem);
  }

  InvalidParquetException(String problem, Throwable cause) {
    super(problem, cause);
  }

  static void check(boolean condition, String problem) {
    if (!condition) {
      throw new InvalidParquetException(problem);
    }
  }
}
