package dev.millrace.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.format.record.JobSettings;
import dev.millrace.runtime.pipe.CommandRunner;
import dev.millrace.runtime.python.PythonProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The settings that a valid Python job declares, and whether it has reduce or aggregates. */
record PythonJobFile(JobSettings settings, boolean hasReducePhase) {

  /**
   * Checks the syntax and the signatures of {@code file} with {@code interpreter} or, if only the
   * workers have that, with this machine's python3.
   */
  static PythonJobFile inspectFile(Path file, String interpreter) {
    String script = CommandRunner.readScript(PythonJobFile.class, "inspect_job.py");
    try {
      Process process =
          new ProcessBuilder(interpreter, "-IS", "-c", script, file.toString()).start();
      // A wrapper or a warning may write to stderr, which must not become part of a line of stdout.
      var errorOutput =
          CompletableFuture.supplyAsync(
              () -> process.errorReader(UTF_8).lines().collect(joining("\n")),
              Thread::startVirtualThread);
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException(ExitCode.USAGE, (output + errorOutput.join()).strip());
      }
      List<String> names = output.lines().toList();
      List<String> pairColumns = selectLines(names, "PAIR_COLUMNS ");
      JobSettings settings =
          PythonProgram.createSettings(file.getFileName().toString(), names.contains("combine"));
      settings =
          PythonProgram.addColumns(
              settings, selectLines(names, "INPUT_COLUMNS "), !names.contains("map"));
      settings = PythonProgram.addOutputColumns(settings, selectLines(names, "OUTPUT_COLUMNS "));
      return new PythonJobFile(
          PythonProgram.addAggregates(settings, pairColumns, names.contains("reduce")),
          names.contains("reduce") || !pairColumns.isEmpty());
    } catch (IOException e) {
      if (!interpreter.equals(PythonProgram.DEFAULT_INTERPRETER)) {
        return inspectFile(file, PythonProgram.DEFAULT_INTERPRETER);
      }
      throw new CommandException(
          ExitCode.USAGE, file + " needs python3 on the PATH: " + e.getMessage(), e);
    }
  }

  private static List<String> selectLines(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .toList();
  }
}
