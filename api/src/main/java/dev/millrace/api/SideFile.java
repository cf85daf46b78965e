package dev.millrace.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A file that was shipped to every worker with {@code --file}. */
public interface SideFile {
  /** Returns the path of the worker's copy, which must not be modified. */
  Path getPath();

  /** Returns the non-empty lines, without terminators or a byte order mark. */
  List<Text> readLines() throws IOException;

  /** Builds a read-only value from a side file. */
  @FunctionalInterface
  interface Parser<T> {
    T parse(SideFile file) throws Exception;
  }
}
