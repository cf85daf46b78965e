package dev.millrace.cli.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.engine.bytecode.JarClasses;
import dev.millrace.engine.bytecode.StateAnalysis;
import dev.millrace.engine.loader.ProgramLoader;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskContext;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests how the engine treats jars, which only this module can compile. */
class JarLoadingTest {
  private static final String COUNT_CLASS =
      "output.getCounter(\"class\").add(getClass().hashCode());";

  private final ProgramLoader loader = new ProgramLoader();
  @TempDir Path directory;

  private Path compileJar(String members, String statement)
      throws IOException, JobCompileException {
    Path source =
        Files.writeString(
            directory.resolve("WordCount.java"), JobCompilerTest.createSource(members, statement));
    return Files.write(
        directory.resolve(JobSettings.JAR_ARTIFACT_NAME), SourceCompiler.compileToJar(source));
  }

  private StateAnalysis analyzeJob(String members, String statement)
      throws IOException, JobCompileException {
    return new StateAnalysis(JarClasses.readJar(compileJar(members, statement), _ -> true));
  }

  /** Maps one line as a separate job; returns its counters. */
  private Map<String, Long> runJob(Map<String, String> parameters) {
    var context = new TaskContext(0, 1, directory);
    var chunks =
        new ArrayDeque<>(
            List.of(new InputChunk("a\n".getBytes(UTF_8), 0, 2, "file:/input", 0, null)));
    try (JobProgram program =
        loader.loadProgram(JobSettings.forJavaJob("WordCount"), parameters, directory)) {
      program.map(context, chunks::poll, _ -> {});
    }
    return context.getCounters();
  }

  @Test
  void failureShowsOnlyTheUsersFrames() throws Exception {
    compileJar("", "line.getField(0).parseLong();");
    assertThatThrownBy(() -> runJob(Map.of()))
        .hasMessage(
            """
            Bad record in file:/input at offset 0: NumberFormatException: cannot parse "a" as a long
              record: "a"
              at WordCount.map(WordCount.java:5)\
            """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "picocli.CommandLine",
        "dev.millrace.engine.codec.Codec",
        "dev.millrace.api.TextAccess"
      })
  void jobCannotLoadEngineClasses(String className) throws Exception {
    compileJar(
        "",
        "try { Class.forName(\"java.sql.Date\"); Class.forName(\""
            + className
            + "\"); } catch (Exception e) { throw new Error(e); }");
    assertThatThrownBy(() -> runJob(Map.of()))
        .hasMessageContaining("ClassNotFoundException: " + className);
  }

  @Test
  void reusesStatelessClassesWithNewParameters() throws Exception {
    compileJar(
        "record Lazy(long value) {} public void setUp(JobContext context) { if (context.getParameter(\"mode\").equals(\"lazy\")) context.getCounter(\"lazy\").add(new Lazy(7).value()); }",
        COUNT_CLASS);
    long firstClass = runJob(Map.of("mode", "plain")).get("class");
    assertThat(runJob(Map.of("mode", "lazy"))).isEqualTo(Map.of("class", firstClass, "lazy", 7L));
  }

  @Test
  void staticStateDoesNotReachTheNextJob() throws Exception {
    compileJar(
        "static final java.util.Iterator<Long> CALLS = java.util.List.of(1L, 2L).iterator();",
        "output.getCounter(\"calls\").add(CALLS.next());");
    assertThat(runJob(Map.of())).containsEntry("calls", 1L);
    assertThat(runJob(Map.of())).containsEntry("calls", 1L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "static final long[] STATE = {0}; | STATE[0]++;",
        "static final java.util.Set<Long> STATE = new java.util.HashSet<>(); | STATE.add(0L);",
        "static final java.util.Map<Long, int[]> STATE = java.util.Map.of(1L, new int[1]); | STATE.get(1L)[0]++;",
        "static final java.util.concurrent.atomic.LongAdder STATE = new java.util.concurrent.atomic.LongAdder(); | STATE.increment();",
        "static class Node { Node next = this; long count; } static final Node STATE = new Node(); | STATE.count++;",
        "static final StringBuilder STATE = new StringBuilder(); | STATE.append(1);"
      })
  void staticObjectMayBeReadButNotModified(String members, String modification) throws Exception {
    compileJar(members, "output.getCounter(\"reads\").add(STATE == null ? 0 : 1);");
    assertThat(runJob(Map.of())).containsEntry("reads", 1L);

    compileJar(members, modification);
    assertThatThrownBy(() -> runJob(Map.of()))
        .hasMessageContaining("The job modified static field WordCount.STATE");
  }

  @Test
  void staticObjectsAreAlsoCheckedInALargeJar() throws Exception {
    Path jar = compileJar("static final long[] STATE = {0};", "STATE[0]++;");
    byte[] resource = new byte[1 << 20];
    new Random(1).nextBytes(resource);
    try (FileSystem entries = FileSystems.newFileSystem(jar)) {
      Files.write(entries.getPath("resource"), resource);
    }
    assertThatThrownBy(() -> runJob(Map.of()))
        .hasMessageContaining("The job modified static field WordCount.STATE");
  }

  @Test
  void parsedSideFileMayBeReadButNotModified() throws Exception {
    Files.writeString(directory.resolve("budgets"), "");
    String members =
        """
        java.util.Map<String, Long> budgets;
        public void setUp(JobContext context) {
          budgets = context.loadSideFile("budgets", file -> new java.util.HashMap<>(java.util.Map.of("a", 5L)));
        }
        """;
    compileJar(members, "output.getCounter(\"budget\").add(budgets.get(\"a\"));");
    assertThat(runJob(Map.of())).containsEntry("budget", 5L);

    compileJar(members, "budgets.put(\"a\", 4L);");
    assertThatThrownBy(() -> runJob(Map.of()))
        .hasMessageContaining("modified the parsed side file budgets");
  }

  @Test
  void staticRandomGeneratorIsRefused() throws Exception {
    Path jar =
        compileJar(
            "static final java.util.Random STATE = new java.util.Random(42);", "STATE.nextInt();");
    assertThatThrownBy(() -> JobCompiler.compileJob(jar, null))
        .hasMessageContaining("WordCount.STATE is a random generator, used in WordCount.map");
  }

  @Test
  void constantsAllowBothKindsOfReuse() throws Exception {
    StateAnalysis analysis =
        analyzeJob(
            """
            enum Kind { A, B }
            record Key(Text text, Kind kind) {}
            static final Text CLICK = Text.of("click");
            static final java.util.Set<String> NAMES = java.util.Set.of("a");
            static final java.util.regex.Pattern PATTERN = java.util.regex.Pattern.compile("a");
            Counter counter; String name; long[] totals; Kind kind;
            """,
            "Runnable action = () -> System.err.println(\"line \" + line);");
    assertThat(analysis.mayRetainViews("WordCount")).isFalse();
    assertThat(analysis.isFreeOfStaticState()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Text previous;",
        "Line previous;",
        "Object[] slots;",
        "Runnable action;",
        "record Key(Text text) {} Key previous;",
        "java.util.List<Text> seen;",
        "static class Holder { static Object value; }",
        "enum Holder { A; Object value; }",
        "void retain(Line line) { System.getProperties().put(1, line); }",
        "void retain(Line line) { new Thread(line::toString).start(); }"
      })
  void detectsWaysToRetainViews(String members) throws Exception {
    assertThat(analyzeJob(members, "").mayRetainViews("WordCount")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "static final java.time.LocalDate TODAY = java.time.LocalDate.now();",
        "static final double SEED = createSeed(); static double createSeed() { return Math.random(); }",
        "enum Clock { A; final long millis = new java.util.Date().getTime(); }",
        "static final java.util.List<long[]> TOTALS = java.util.List.of(new long[1]);"
      })
  void detectsStateThatALaterJobWouldSee(String members) throws Exception {
    assertThat(analyzeJob(members, "").isFreeOfStaticState()).isFalse();
  }
}
