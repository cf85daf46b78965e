package dev.millrace.systemtests.plainjava;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.SharedCluster;
import dev.millrace.systemtests.client.Cli;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the cluster and the sequential run with {@link PlainLoop}, on the jobs in plain-java/.
 */
@Execution(ExecutionMode.CONCURRENT)
class PlainJavaIT {
  private static final Path SOURCES = Path.of("src/test/resources/plain-java");
  private static final String TEST_CLASS_PATH = System.getProperty("java.class.path");
  private static final Path API_JAR = Cli.DISTRIBUTION.resolve("lib/millrace-api.jar");

  private static final List<String> INPUT_FILES =
      List.of(
          "auto,sport\nsport,auto\n",
          "news,travel,auto,food\nfood,auto,travel,news\n",
          "sport,auto\ntravel,news,news\n",
          "auto,sport\nq,w,e,r,t,y\n");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "com.sun.tools.javac.Main, -g",
    "com.sun.tools.javac.Main, -g:none",
    "org.eclipse.jdt.internal.compiler.batch.Main, -21"
  })
  void jdkCollectionsStaticsAndServices(String compiler, String option) throws Exception {
    addService("java.util.function.Supplier", "com.acme.JdkJob$Label");
    compileAndCompare("JdkJob.java", List.of(compiler, option, "-proc:none"), List.of());
  }

  @Test
  void serializersGuavaAndLogging() throws Exception {
    compileJavaAndCompare(
        "LibraryJob.java",
        findJars(
            "gson|jackson-\\w+|json-simple|guava|failureaccess|protobuf-java|log4j-\\w+|kryo|objenesis|minlog|reflectasm"));
  }

  @Test
  void jdbcDriver() throws Exception {
    addService("java.sql.Driver", "com.acme.JdbcJob$OwnDriver");
    compileJavaAndCompare("JdbcJob.java", findJars("h2"));
  }

  @Test
  void nativeLibraryAtAFixedPath() throws Exception {
    List<Path> libraries = findJars("zstd-jni");
    try (FileSystem jar = FileSystems.newFileSystem(libraries.getFirst());
        Stream<Path> files = Files.list(jar.getPath("linux", System.getProperty("os.arch")))) {
      Files.copy(files.findFirst().orElseThrow(), directory.resolve("side"));
    }
    compileJavaAndCompare("JniJob.java", libraries);
  }

  @Test
  void kotlin() throws Exception {
    compileAndCompare(
        "KotlinJob.kt",
        List.of("org.jetbrains.kotlin.cli.jvm.K2JVMCompiler", "-no-stdlib", "-no-reflect"),
        findJars("kotlin-stdlib"));
  }

  @Test
  void scala() throws Exception {
    compileAndCompare("ScalaJob.scala", List.of("scala.tools.nsc.Main"), findJars("scala-library"));
  }

  private void addService(String interfaceName, String providerName) throws IOException {
    Path services = Files.createDirectories(directory.resolve("classes/META-INF/services"));
    Files.writeString(services.resolve(interfaceName), providerName);
  }

  private void compileJavaAndCompare(String sourceName, List<Path> libraries) throws IOException {
    compileAndCompare(sourceName, List.of("com.sun.tools.javac.Main", "-proc:none"), libraries);
  }

  private void compileAndCompare(String sourceName, List<String> compiler, List<Path> libraries)
      throws IOException {
    Path classes = Files.createDirectories(directory.resolve("classes"));
    String classPath =
        Stream.concat(Stream.of(API_JAR), libraries.stream())
            .map(Path::toString)
            .collect(Collectors.joining(":"));
    runJava(
        "-XX:TieredStopAtLevel=1",
        "-cp",
        TEST_CLASS_PATH,
        compiler,
        "-cp",
        classPath,
        "-d",
        classes,
        SOURCES.resolve(sourceName));
    Path jar = directory.resolve("job.jar");
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", jar.toString(), "-C", classes.toString(), ".");
    Path sideFile = directory.resolve("side");
    Files.write(sideFile, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    List<Path> inputs = new ArrayList<>();
    for (String content : INPUT_FILES) {
      inputs.add(Files.writeString(directory.resolve("input-" + inputs.size()), content));
    }
    String expected =
        runJava(
            // The JIT would otherwise drop the messages of exceptions at an arbitrary point.
            "-XX:-OmitStackTraceInFastThrow",
            "-cp",
            String.join(":", "target/test-classes", jar.toString(), classPath),
            PlainLoop.class.getName(),
            "com.acme." + sourceName.substring(0, sourceName.indexOf('.')),
            sideFile,
            inputs);
    Path output =
        SharedCluster.runAndCompare(
            directory,
            List.of(jar, "--file", sideFile, "--input", inputs, "--reducers=1", "--split-size=32"),
            libraries.stream().map(library -> "--jars=" + library).toList());
    assertThat(SharedCluster.readRows(output)).isNotEmpty().isEqualTo(expected.lines().toList());
  }

  /** Returns the test's dependencies whose artifact ID matches {@code regex}. */
  private static List<Path> findJars(String regex) {
    return Stream.of(TEST_CLASS_PATH.split(":"))
        .map(Path::of)
        .filter(jar -> jar.getFileName().toString().matches("(" + regex + ")-\\d.*"))
        .toList();
  }

  private static String runJava(Object... arguments) {
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    return Cli.runProcess(new ProcessBuilder(Cli.flattenArguments(java, List.of(arguments))))
        .requireSuccess()
        .stdout();
  }
}
