package dev.millrace.systemtests.probe;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.systemtests.support.Gates;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Receives one line from user code for each connection. The code continues when the connection
 * closes. A socket, unlike a file, also reaches executors on other machines.
 */
public final class ProbeServer implements AutoCloseable {
  private static final int BACKLOG = 4096;

  private final String host;
  private final ServerSocket listener;
  private final int maxDelayMillis;
  private final Consumer<Execution> recorder;
  private final Gates<Execution> gates = new Gates<>();

  /** Each report is delayed by up to {@code maxDelayMillis}, which varies the order of tasks. */
  public ProbeServer(String host, int maxDelayMillis, Consumer<Execution> recorder)
      throws IOException {
    this.host = host;
    this.maxDelayMillis = maxDelayMillis;
    this.recorder = recorder;
    listener = new ServerSocket(0, BACKLOG, InetAddress.getByName(host));
    Thread.startVirtualThread(this::acceptConnections);
  }

  public String getAddress() {
    return host + ":" + listener.getLocalPort();
  }

  public Gates<Execution> getGates() {
    return gates;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> serveReport(socket));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void serveReport(Socket socket) {
    try (socket) {
      String line =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
      if (line != null) {
        Execution execution = Execution.parse(line);
        recorder.accept(execution);
        Thread.sleep(ThreadLocalRandom.current().nextInt(maxDelayMillis + 1));
        gates.passThrough(execution);
      }
    } catch (IOException | InterruptedException _) {
      // The executor was killed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    gates.openAll();
  }
}
