package dev.millrace.bench.compare;

import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Drives a peer's {@code serve} script, whose protocol {@code peers/common.sh} describes. */
final class PeerEngine implements Engine {
  private final String name;
  private final Path logFile;
  private final Process process;
  private boolean isReady;

  PeerEngine(String name, List<String> command, Path logFile) throws IOException {
    this.name = name;
    this.logFile = logFile;
    process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public void waitUntilReady() throws IOException {
    if (!isReady) {
      readReply("ready");
      isReady = true;
    }
  }

  @Override
  public boolean preservesValueOrder() {
    return false;
  }

  @Override
  public double runJob(StoragePath output) throws IOException {
    waitUntilReady();
    isReady = false;
    sendRequest(output.isLocal() ? output.path() : output.toString());
    return Double.parseDouble(readReply("done "));
  }

  synchronized void sendRequest(String line) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).append(line).append('\n').flush();
  }

  String readReply(String prefix) throws IOException {
    String line;
    while ((line = process.inputReader(StandardCharsets.UTF_8).readLine()) != null) {
      if (line.startsWith(prefix)) {
        return line.substring(prefix.length());
      }
    }
    throw new IOException(name + " exited; see " + logFile);
  }

  @Override
  public List<ProcessHandle> getProcesses() {
    return List.of(process.toHandle());
  }

  @Override
  public void stopProcesses() throws IOException, InterruptedException {
    process.getOutputStream().close();
    process.waitFor();
  }
}
