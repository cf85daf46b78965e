package dev.millrace.cli.compile;

import dev.millrace.api.Job;
import dev.millrace.cli.support.Distribution;
import dev.millrace.engine.bytecode.OwnClasses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/** Compiles one source file against the API, in memory, to a reproducible jar. */
final class SourceCompiler {
  private static final List<String> OPTIONS =
      List.of("-g", "-proc:none", "-implicit:none", "-nowarn", "-Xlint:none", "-Xmaxerrs", "5");

  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private static final class SourceFile extends SimpleJavaFileObject {
    private final Path path;
    private final String content;

    SourceFile(Path path, String content) {
      super(path.toUri(), Kind.SOURCE);
      this.path = path;
      this.content = content;
    }

    @Override
    public String getName() {
      return path.toString();
    }

    @Override
    public CharSequence getCharContent(boolean ignoreEncodingErrors) {
      return content.startsWith("\uFEFF") ? content.substring(1) : content;
    }

    /** As with the java launcher, a public class need not be named after its file. */
    @Override
    public boolean isNameCompatible(String simpleName, Kind kind) {
      return !simpleName.endsWith("-info");
    }
  }

  private static final class ClassCollector
      extends ForwardingJavaFileManager<StandardJavaFileManager> {
    private final SortedMap<String, ByteArrayOutputStream> classFiles = new TreeMap<>();

    ClassCollector(StandardJavaFileManager fileManager) {
      super(fileManager);
    }

    @Override
    public JavaFileObject getJavaFileForOutput(
        Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
      var content = new ByteArrayOutputStream();
      classFiles.put(className.replace('.', '/') + kind.extension, content);
      return new SimpleJavaFileObject(URI.create("memory:/" + classFiles.size()), kind) {
        @Override
        public OutputStream openOutputStream() {
          return content;
        }
      };
    }
  }

  private SourceCompiler() {}

  static byte[] compileToJar(Path source) throws IOException, JobCompileException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    if (compiler == null) {
      throw new JobCompileException(
          "compiling " + source + " needs a JDK, but this Java runtime has no compiler");
    }
    try (StandardJavaFileManager fileManager =
        compiler.getStandardFileManager(null, Locale.ROOT, StandardCharsets.UTF_8)) {
      fileManager.setLocationFromPaths(
          StandardLocation.CLASS_PATH, List.of(Distribution.findClassPathEntry(Job.class)));
      var collector = new ClassCollector(fileManager);
      var diagnostics = new StringWriter();
      if (!compiler
          .getTask(diagnostics, collector, null, OPTIONS, null, List.of(readSource(source)))
          .call()) {
        throw new JobCompileException(
            "cannot compile " + source + "\n" + diagnostics.toString().stripTrailing());
      }
      collector.classFiles.put(OwnClasses.SOURCE_JAR_MARKER, new ByteArrayOutputStream());
      return writeJar(collector.classFiles);
    }
  }

  private static SourceFile readSource(Path source) throws IOException, JobCompileException {
    try {
      return new SourceFile(source, Files.readString(source));
    } catch (CharacterCodingException exception) {
      throw new JobCompileException(source + " is not valid UTF-8", exception);
    }
  }

  /** Entries are stored, because deflated bytes depend on the version of zlib. */
  private static byte[] writeJar(SortedMap<String, ByteArrayOutputStream> classFiles)
      throws IOException {
    var jar = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(jar)) {
      for (Map.Entry<String, ByteArrayOutputStream> classFile : classFiles.entrySet()) {
        byte[] content = classFile.getValue().toByteArray();
        var checksum = new CRC32();
        checksum.update(content);
        var entry = new ZipEntry(classFile.getKey());
        entry.setTimeLocal(ENTRY_TIME);
        entry.setMethod(ZipEntry.STORED);
        entry.setSize(content.length);
        entry.setCrc(checksum.getValue());
        zip.putNextEntry(entry);
        zip.write(content);
      }
    }
    return jar.toByteArray();
  }
}
