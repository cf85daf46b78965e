package dev.millrace.engine.format.text;

import dev.millrace.storage.StorageException;

/** An input file cannot be read as records of text. The message names the file and the cause. */
public final class InvalidInputException extends StorageException {
  public InvalidInputException(String path, String problem) {
    super("Cannot read " + path + ": " + problem);
  }

  /** A file was divided into lines, one of which may be a fragment of a CSV record. */
  public static InvalidInputException forUnbalancedQuote(String path, long offset) {
    return new InvalidInputException(
        path,
        "the CSV line at offset "
            + offset
            + " has an unbalanced quote; line breaks inside quoted fields and inch marks need --input-format csv"
            + ", and a job that does not parse CSV gets each line with --input-format text");
  }

  /** The file's header was found below a title, and the job has read no column by name. */
  public static InvalidInputException forUnconfirmedHeader(String path) {
    return new InvalidInputException(
        path,
        "its first line may be the header or a title above it. Read columns by name, remove the"
            + " title, or pass --input-format text to take the first line as the header");
  }
}
