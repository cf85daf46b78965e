package dev.millrace.bench.compare;

import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Times a whole {@code millrace run} process, including compilation. */
final class CommandEngine implements Engine {
  private final List<String> command;
  private final Path logFile;
  private volatile List<ProcessHandle> processes = List.of();

  CommandEngine(List<String> command, Path logFile) {
    this.command = command;
    this.logFile = logFile;
  }

  @Override
  public String getName() {
    return "millrace run";
  }

  @Override
  public double runJob(StoragePath output) throws IOException, InterruptedException {
    var arguments = new ArrayList<>(command);
    arguments.add("--output=" + output);
    long startNanos = System.nanoTime();
    Process process =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    processes = List.of(process.toHandle());
    if (process.waitFor() != 0) {
      throw new IOException(arguments + " failed; see " + logFile);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @Override
  public List<ProcessHandle> getProcesses() {
    return processes;
  }
}
