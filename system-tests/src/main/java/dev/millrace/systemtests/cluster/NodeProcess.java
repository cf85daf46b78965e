package dev.millrace.systemtests.cluster;

import dev.millrace.systemtests.support.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One daemon, which can be killed, paused and started again with the same command. */
public final class NodeProcess implements AutoCloseable {
  private final String id;
  private final ProcessBuilder builder;
  private final Path logFile;
  private volatile @Nullable Process process;
  private final List<String> crashes = new ArrayList<>();
  private boolean closed;

  public NodeProcess(String id, ProcessBuilder builder, Path clusterDirectory) throws IOException {
    this.id = id;
    logFile = Files.createDirectories(clusterDirectory.resolve("logs")).resolve(id + ".log");
    this.builder =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
  }

  public String getId() {
    return id;
  }

  public Path getLogFile() {
    return logFile;
  }

  public boolean isAlive() {
    Process current = process;
    return current != null && current.isAlive();
  }

  boolean hasPid(long pid) {
    Process current = process;
    return current != null && current.pid() == pid;
  }

  void requireAlive() {
    if (!isAlive()) {
      throw new IllegalStateException(id + " exited; see " + logFile);
    }
  }

  /** Describes each time that the daemon has exited although {@link #kill} was not called. */
  synchronized List<String> listCrashes() {
    recordCrash();
    return List.copyOf(crashes);
  }

  private synchronized void recordCrash() {
    if (process != null && !process.isAlive()) {
      crashes.add(
          "%s exited with code %d by %s; see %s"
              .formatted(id, process.exitValue(), Instant.now(), logFile));
      process = null;
    }
  }

  /** Starts the daemon unless it is running. */
  public synchronized void start() throws IOException {
    if (!closed && !isAlive()) {
      recordCrash();
      process = builder.start();
    }
  }

  /** Sends SIGKILL to the daemon and its descendants, as the loss of its machine would end them. */
  public synchronized void kill() {
    recordCrash();
    listProcesses().forEach(ProcessHandle::destroyForcibly);
    if (process != null) {
      process.onExit().join();
      process = null;
    }
  }

  public void pause() throws IOException {
    Processes.sendSignal("STOP", listProcesses());
  }

  public void resume() throws IOException {
    Processes.sendSignal("CONT", listProcesses());
  }

  /** Returns the daemon followed by its descendants, or nothing if it is down. */
  public List<ProcessHandle> listProcesses() {
    Process current = process;
    return current == null || !current.isAlive()
        ? List.of()
        : Stream.concat(Stream.of(current.toHandle()), current.descendants()).toList();
  }

  /** Kills the daemon and ignores later starts. */
  @Override
  public synchronized void close() {
    closed = true;
    kill();
  }
}
