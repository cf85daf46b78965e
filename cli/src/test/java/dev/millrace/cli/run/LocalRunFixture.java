package dev.millrace.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command line in this JVM, on the files of a temporary directory. */
abstract class LocalRunFixture {
  record Outcome(int exitCode, String stdout, String stderr) {}

  @TempDir Path directory;
  Path input;
  Path output;

  @BeforeEach
  void createInputDirectory() throws IOException {
    input = Files.createDirectory(directory.resolve("input"));
    output = directory.resolve("output");
  }

  void writeInput(String name, String content) throws IOException {
    Files.writeString(input.resolve(name), content);
  }

  Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  static Outcome runCommand(List<Object> leadingArguments, Object... arguments) {
    PrintStream originalOutput = System.out;
    PrintStream originalError = System.err;
    var stdout = new ByteArrayOutputStream();
    var stderr = new ByteArrayOutputStream();
    System.setOut(new PrintStream(stdout, true, UTF_8));
    System.setErr(new PrintStream(stderr, true, UTF_8));
    try {
      String[] words =
          Stream.concat(leadingArguments.stream(), Stream.of(arguments))
              .map(Object::toString)
              .toArray(String[]::new);
      int exitCode = Main.createCommandLine().execute(words);
      return new Outcome(exitCode, stdout.toString(UTF_8), stderr.toString(UTF_8));
    } finally {
      System.setOut(originalOutput);
      System.setErr(originalError);
    }
  }

  Outcome runJob(Object... arguments) {
    return runCommand(
        List.of("run", "--input", input, "--output", output, "--sequential"), arguments);
  }

  /** Runs a job that must commit, and returns the content of each part file. */
  List<String> computeParts(Object... arguments) throws IOException {
    Outcome outcome = runJob(arguments);
    assertThat(outcome.exitCode()).as(outcome.stderr()).isZero();
    List<String> parts = new ArrayList<>();
    for (String name : listNames(output)) {
      parts.add(Files.readString(output.resolve(name)));
    }
    FileUtils.deleteDirectory(output.toFile());
    return parts;
  }

  /** Runs a job that must fail without leaving files, and returns its stderr. */
  String captureError(int expectedExitCode, Object... arguments) throws IOException {
    List<String> namesBefore = listNames(directory);
    Outcome outcome = runJob(arguments);
    assertThat(outcome.exitCode()).as(outcome.stderr()).isEqualTo(expectedExitCode);
    assertThat(listNames(directory)).isEqualTo(namesBefore);
    assertThat(outcome.stderr()).doesNotContain("at dev.millrace");
    return outcome.stderr();
  }

  static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }
}
