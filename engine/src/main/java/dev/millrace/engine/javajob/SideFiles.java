package dev.millrace.engine.javajob;

import dev.millrace.api.SideFile;
import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.bytecode.StaticFieldAnalysis;
import dev.millrace.engine.program.TaskFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One job's side files, and their parsed forms that its tasks in this process share. */
final class SideFiles {
  static final SideFile.Parser<Map<Text, Text>> LOOKUP_TABLE_PARSER = SideFiles::parseLookupTable;

  /** {@code snapshot} is null for a lookup table, which is immutable. */
  private record ParsedFile(Object value, @Nullable ObjectSnapshot snapshot) {}

  private record LocalFile(Path path) implements SideFile {
    @Override
    public Path getPath() {
      return path;
    }

    @Override
    public List<Text> readLines() throws IOException {
      byte[] bytes = Files.readAllBytes(path);
      List<Text> lines = new ArrayList<>();
      int start = Math.max(0, Utf8.matchPrefix(bytes, 0, bytes.length, "\uFEFF"));
      while (start < bytes.length) {
        int lineFeed = Bytes.findByte(bytes, start, bytes.length, (byte) '\n');
        int end = Bytes.findByte(bytes, start, lineFeed, (byte) '\r');
        if (end < lineFeed - 1) {
          throw new IOException(
              "byte " + end + " is a CR without an LF; lines must end with LF or CRLF");
        }
        if (end > start) {
          Utf8.checkValid(bytes, start, end);
          lines.add(TextAccess.wrapBytes(bytes, start, end));
        }
        start = lineFeed + 1;
      }
      return Collections.unmodifiableList(lines);
    }
  }

  private final Path directory;
  private final String jobClassName;

  /** Keyed by the file's name and the parser's class. */
  private final Map<Map.Entry<String, Class<?>>, ParsedFile> parsedFiles = new HashMap<>();

  SideFiles(Path directory, String jobClassName) {
    this.directory = directory;
    this.jobClassName = jobClassName;
  }

  boolean containsFile(String name) {
    return !name.contains("/") && Files.isRegularFile(directory.resolve(name));
  }

  @SuppressWarnings("unchecked") // The value came from a parser of the same class.
  synchronized <T> T loadFile(String name, SideFile.Parser<T> parser) throws Exception {
    Map.Entry<String, Class<?>> key = Map.entry(name, parser.getClass());
    ParsedFile parsed = parsedFiles.get(key);
    if (parsed != null) {
      return (T) parsed.value();
    }
    T value = parser.parse(new LocalFile(directory.resolve(name)));
    if (isStateless(parser.getClass())) {
      parsedFiles.put(
          key,
          new ParsedFile(
              value, parser.equals(LOOKUP_TABLE_PARSER) ? null : new ObjectSnapshot(value)));
    }
    return value;
  }

  /**
   * Discards each parsed file that may have changed, so that the next task parses it again. Fails
   * the task if it certainly changed one, unless the change may be in a library's cache.
   */
  synchronized void checkUnmodified() {
    for (Map.Entry<String, Class<?>> key : List.copyOf(parsedFiles.keySet())) {
      ParsedFile parsed = Objects.requireNonNull(parsedFiles.get(key));
      if (parsed.snapshot() == null) {
        continue;
      }
      var current = new ObjectSnapshot(parsed.value());
      if (current.isUnchangedSince(parsed.snapshot())) {
        parsedFiles.put(key, new ParsedFile(parsed.value(), current));
        continue;
      }
      parsedFiles.remove(key);
      if (current.isComplete() && current.getClasses().stream().noneMatch(this::isLibraryClass)) {
        throw new TaskFailure(
            TaskFailure.Kind.INVALID_JOB,
            "The job modified the parsed side file "
                + key.getKey()
                + ", which tasks share; modify a copy");
      }
    }
  }

  /** Discards the results of the job's own parsers. */
  synchronized void retainLookupTables() {
    parsedFiles.values().removeIf(parsed -> parsed.snapshot() != null);
  }

  private static Map<Text, Text> parseLookupTable(SideFile file) throws IOException {
    Map<Text, Text> table = new LinkedHashMap<>();
    for (Text line : file.readLines()) {
      Text key = line.getField(0);
      if (key.getByteCount() == line.getByteCount()) {
        throw new IOException("line " + UserErrors.quoteText(line.toString()) + " has no tab");
      }
      Text value =
          TextAccess.wrapBytes(
              TextAccess.getBytes(line), TextAccess.getEnd(key) + 1, TextAccess.getEnd(line));
      Text previous = table.put(key, value);
      if (previous != null && !previous.equals(value)) {
        throw new IOException(
            "key " + UserErrors.quoteText(key.toString()) + " has two different values");
      }
    }
    return Collections.unmodifiableMap(table);
  }

  private static boolean isStateless(Class<?> parserClass) {
    return parserClass.getSuperclass() == Object.class
        && parserClass.getDeclaredFields().length == 0;
  }

  private boolean isLibraryClass(Class<?> type) {
    return type.getClassLoader() instanceof JobClassLoader
        && !StaticFieldAnalysis.isOwnClass(type.getNestHost().getName(), jobClassName);
  }
}
