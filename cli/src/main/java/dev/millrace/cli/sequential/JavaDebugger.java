package dev.millrace.cli.sequential;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.Distribution;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.ExitGuard;
import dev.millrace.cli.support.Formats;
import dev.millrace.format.record.TaskFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Replays a split in a new JVM that waits for a debugger on a loopback port. That JVM receives the
 * compiled job, because jdb sets a breakpoint only in the first loaded copy of a class.
 */
public final class JavaDebugger {
  private JavaDebugger() {}

  /** Takes a file with a job definition, and the location of a record. */
  public static void main(String[] arguments) throws IOException {
    var definition = new ObjectMapper().readValue(new File(arguments[0]), JobDefinition.class);
    try (var guard = ExitGuard.installHook();
        var job = new SequentialJob(definition)) {
      System.err.print(
          Formats.escapeControlCharacters(SplitReplay.replaySplit(job, arguments[1]).formatText()));
      guard.setExitCode(0);
    } catch (TaskFailure | CommandException e) {
      System.err.println(Formats.escapeControlCharacters("millrace: " + e.getMessage()));
      System.exit(ExitCode.FAILED.getValue());
    }
  }

  /** Returns the exit status of the new JVM. */
  static int debugSplit(SequentialJob job, String location)
      throws IOException, InterruptedException {
    Path definitionFile = job.getScratchDirectory().resolve("job.json");
    new ObjectMapper().writeValue(definitionFile.toFile(), job.definition);
    List<String> command = SequentialRestart.buildJavaCommand(JavaDebugger.class);
    // A JVM with the debugging agent cannot use an ahead-of-time cache.
    command.removeIf(option -> option.startsWith("-XX:AOT"));
    command.add(1, "-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:0");
    command.addAll(List.of(definitionFile.toString(), location));
    System.err.println(
        "Attach your IDE to the port below, or run: "
            + Distribution.getJdkProgram("jdb")
            + " -attach 127.0.0.1:PORT");
    Process process = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return process.waitFor();
  }
}
