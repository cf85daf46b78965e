package dev.millrace.engine.input;

import dev.millrace.storage.StorageException;

/** An input file cannot be read as lines of text. The message names the file and the cause. */
final class InvalidInputException extends StorageException {
  InvalidInputException(String path, String problem) {
    super("Cannot read " + path + ": " + problem);
  }
}
