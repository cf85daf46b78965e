package dev.millrace.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.runtime.codec.CodecGenerator;
import dev.millrace.runtime.codec.RecordFactoryGenerator;
import dev.millrace.worker.core.ExecutorSize;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The JVM silently ignores a directive whose method was renamed. */
final class JitDirectivesTest {
  private static final Pattern DIRECTIVE =
      Pattern.compile("-XX:CompileCommand=\\w+,([^:]+)::([^,(]+).*");
  private static final String CLASS_SUFFIX = ".class";

  /** Classes that the engine defines at run time, by the names of their generators. */
  private static final Map<String, String> GENERATORS_BY_CLASS =
      Map.of(
          "dev.millrace.runtime.codec.GeneratedCodec",
          CodecGenerator.class.getName(),
          "dev.millrace.runtime.codec.GeneratedFactory",
          RecordFactoryGenerator.class.getName(),
          "dev.millrace.runtime.codec.GeneratedPacker",
          "dev.millrace.runtime.codec.KeyPackerGenerator",
          "dev.millrace.shuffle.aggregate.GeneratedFolder",
          "dev.millrace.shuffle.aggregate.LaneFolderGenerator");

  @Test
  void everyDirectiveMatchesAMethod() throws IOException {
    List<Matcher> directives =
        ExecutorJvmOptions.createOptions(new ExecutorSize(1L << 30, 1)).stream()
            .filter(option -> option.startsWith("-XX:CompileCommand=") && option.contains(","))
            .map(DIRECTIVE::matcher)
            .toList();
    assertThat(directives).hasSizeGreaterThan(50).allMatch(Matcher::matches);
    List<FileSystem> jars = new ArrayList<>();
    try {
      Map<String, Path> filesByClass = listClasses(jars);
      assertThat(directives)
          .filteredOn(directive -> !hasMatch(filesByClass, directive.group(1), directive.group(2)))
          .extracting(Matcher::group)
          .isEmpty();
    } finally {
      for (FileSystem jar : jars) {
        jar.close();
      }
    }
  }

  private static boolean hasMatch(
      Map<String, Path> filesByClass, String classGlob, String methodGlob) {
    String generator = GENERATORS_BY_CLASS.get(classGlob.replace("*", ""));
    if (generator != null) {
      String simpleName = classGlob.replaceAll(".*\\.|\\*", "");
      return new String(readFile(filesByClass.get(generator)), StandardCharsets.ISO_8859_1)
          .contains(simpleName);
    }
    Predicate<String> matchesClass = compileGlob(classGlob);
    return filesByClass.entrySet().stream()
        .filter(entry -> matchesClass.test(entry.getKey()))
        .flatMap(entry -> ClassFile.of().parse(readFile(entry.getValue())).methods().stream())
        .map(method -> method.methodName().stringValue())
        .anyMatch(compileGlob(methodGlob));
  }

  private static Predicate<String> compileGlob(String glob) {
    return Pattern.compile(Pattern.quote(glob).replace("*", "\\E.*\\Q")).asMatchPredicate();
  }

  /** Lists the class path and java.base, and adds each jar that it opens to {@code jars}. */
  private static Map<String, Path> listClasses(List<FileSystem> jars) throws IOException {
    List<Path> roots = new ArrayList<>(List.of(Path.of(URI.create("jrt:/java.base"))));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.endsWith(".jar")) {
        jars.add(FileSystems.newFileSystem(Path.of(entry)));
        roots.add(jars.getLast().getPath("/"));
      } else if (entry.endsWith("/classes")) {
        roots.add(Path.of(entry));
      }
    }
    Map<String, Path> filesByClass = new HashMap<>();
    for (Path root : roots) {
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(path -> path.toString().endsWith(CLASS_SUFFIX)).toList()) {
          String name = root.relativize(file).toString().replace(CLASS_SUFFIX, "");
          filesByClass.put(name.replace('/', '.'), file);
        }
      }
    }
    return filesByClass;
  }

  private static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
