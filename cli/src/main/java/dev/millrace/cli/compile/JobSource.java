package dev.millrace.cli.compile;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A job's main source file. */
record JobSource(Path path, String content) {
  private static final Pattern DEPENDENCY_LINE = Pattern.compile("(?m)^[ \\t]*//DEPS\\b(.*)");
  private static final Pattern COORDINATE = Pattern.compile("[\\w.-]+(:[\\w.+-]+){2,4}");
  private static final Pattern PACKAGE = Pattern.compile("(?m)^\\s*package\\s+([^\\s;]+)\\s*;");

  static JobSource readFile(Path path) throws IOException, JobCompileException {
    try {
      return new JobSource(path, removeByteOrderMark(Files.readString(path)));
    } catch (CharacterCodingException exception) {
      throw new JobCompileException(path + " is not valid UTF-8", exception);
    }
  }

  static String removeByteOrderMark(String text) {
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  /** Returns the Maven coordinates in the {@code //DEPS} lines. */
  List<String> listDependencies() throws JobCompileException {
    List<String> coordinates = new ArrayList<>();
    for (Matcher line = DEPENDENCY_LINE.matcher(content); line.find(); ) {
      for (String coordinate :
          line.group(1).replaceFirst("\\s//.*", "").strip().split("[\\s,]+", -1)) {
        if (!COORDINATE.matcher(coordinate).matches()) {
          throw new JobCompileException(
              path + ": //DEPS needs group:artifact:version, but has '" + coordinate + "'");
        }
        coordinates.add(coordinate);
      }
    }
    return coordinates;
  }

  /** Returns the directory under which the job's other source files are, by package. */
  Path findSourceRoot() {
    Path directory = path.toAbsolutePath().normalize().resolveSibling("");
    Matcher declaration = PACKAGE.matcher(content);
    if (declaration.find()) {
      Path packagePath = Path.of(declaration.group(1).replace('.', '/'));
      if (directory.endsWith(packagePath)) {
        return directory.resolve("../".repeat(packagePath.getNameCount())).normalize();
      }
    }
    return directory;
  }
}
