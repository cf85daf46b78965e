package dev.millrace.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.cli.Main;
import dev.millrace.cli.support.Distribution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaSemanticsTest extends LocalRunFixture {
  private Path writeJob(String mapStatement) throws IOException {
    writeInput("a", "x\n");
    return writeFile(
        "Keys.java",
        """
        import dev.millrace.api.*;
        public class Keys implements Job<Text, Void> {
          public void map(Line line, Emitter<Text, Void> output) { %s output.emit(line.getText(), null); }
          public void reduce(Text key, Iterable<Void> values, Output output) { values.forEach(output::write); }
        }
        """
            .formatted(mapStatement));
  }

  @Test
  void voidValueHasNoColumn() throws IOException {
    assertThat(computeParts(writeJob(""), "--output-header")).containsExactly("\"key\"\nx\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"System.exit(0);", "Runtime.getRuntime().halt(0);"})
  @Timeout(120)
  void jobThatEndsTheClientsJvmFails(String statement) throws Exception {
    Process client = startClient(statement);
    assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
        .contains("the job called");
    assertThat(client.waitFor()).isEqualTo(1);
    assertThat(output).doesNotExist();
    // The client's watchdog deletes the staging directory.
    await().forever().until(() -> listNames(directory).size() == 2);
  }

  @Test
  @Timeout(120)
  void jobThatHaltsTheClientByReflectionFails() throws Exception {
    Process client =
        startClient(
            """
            try { Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 0); }
            catch (ReflectiveOperationException e) { throw new AssertionError(e); }
            """);
    int exitCode = client.waitFor();
    await().forever().until(() -> listNames(directory).size() == 2);
    assertThat(exitCode).as("exit code without an output").isNotZero();
  }

  @Test
  @Timeout(120)
  void shutdownHookThatHaltsTheClientDoesNotHideAFailure() throws Exception {
    Process client =
        startClient(
            """
            Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(0)));
            Integer.parseInt("no number");
            """);
    assertThat(client.waitFor()).isEqualTo(1);
  }

  @Test
  void keyWithItsOwnOrderIsNamedInAWarning() throws IOException {
    assertThat(runJob(writeCaseInsensitiveJob()).stderr())
        .contains("Totals$Key.compareTo is not used");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void keysThatCompareEqualFailTheJob(int reducerCount) throws IOException {
    writeInput("a", "ACME\nAcme\n");
    assertThat(captureError(1, writeCaseInsensitiveJob(), "--reducers", reducerCount))
        .contains("Totals$Key.compareTo treats key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"record Key", "interface Grouped", "public class Outer"})
  void groupByOutsideTheJobsClassIsRefused(String declaration) throws IOException {
    writeInput("a", "x\n");
    String source =
        """
        import dev.millrace.api.*;
        record Key(String id, long time) {}
        interface Grouped {}
        public class Outer { static class Clicks implements SumJob<Key, Long>, Grouped {
          public void map(Line line, Emitter<Key, Long> output) { output.emit(new Key("a", 1), 1L); }
        } }
        """
            .replace(declaration, "@GroupBy(\"id\") " + declaration);
    Outcome outcome = runJob(writeFile("Outer.java", source));
    assertThat(outcome.stderr()).contains("@GroupBy has no effect on", "move it to Outer$Clicks");
    assertThat(output).doesNotExist();
  }

  private Path writeCaseInsensitiveJob() throws IOException {
    return writeFile(
        "Totals.java",
        """
        import dev.millrace.api.*;
        public class Totals implements SumJob<Totals.Key, Long> {
          record Key(String name) implements Comparable<Key> {
            public int compareTo(Key other) { return name.compareToIgnoreCase(other.name); }
          }
          public void map(Line line, Emitter<Key, Long> output) { output.emit(new Key(line.toString()), 1L); }
        }
        """);
  }

  private Process startClient(String statement) throws IOException {
    Stream<Object> command =
        Stream.of(
            Distribution.getJdkProgram("java"),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "run",
            writeJob(statement),
            "--sequential",
            "--input",
            input,
            "--output",
            output);
    return new ProcessBuilder(command.map(Object::toString).toList())
        .redirectErrorStream(true)
        .start();
  }
}
