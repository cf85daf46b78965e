package dev.millrace.engine.input;

import java.io.IOException;

/** An input file cannot be read as lines of text. The message names the file and the cause. */
public final class InvalidInputException extends IOException {
  public InvalidInputException(String path, String problem) {
    super("Cannot read " + path + ": " + problem);
  }
}
