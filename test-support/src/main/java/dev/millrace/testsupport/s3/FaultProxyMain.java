package dev.millrace.testsupport.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;

/**
 * Runs a {@link FaultProxy} for a benchmark's script, until it is killed. The arguments are {@code
 * SERVER_PORT DIRECTORY http|https LATENCY_MILLIS LATE_PERCENT THROTTLED_PERCENT}. A late request
 * waits 2 s. The file {@code DIRECTORY/environment} then has the variables for a client, and {@code
 * DIRECTORY/requests} gets one line for each request.
 */
public final class FaultProxyMain {
  private FaultProxyMain() {}

  public static void main(String[] arguments) throws Exception {
    int serverPort = Integer.parseInt(arguments[0]);
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    FaultProxy.Policy faults =
        FaultProxy.createRandomPolicy(
            Duration.ofMillis(Long.parseLong(arguments[3])),
            Double.parseDouble(arguments[4]) / 100,
            Duration.ofSeconds(2),
            Double.parseDouble(arguments[5]) / 100,
            System.nanoTime());
    try (FaultProxy proxy =
            arguments[2].equals("https")
                ? FaultProxy.startWithTls(serverPort, directory)
                : new FaultProxy(serverPort);
        var log = new PrintStream(directory.resolve("requests").toFile(), UTF_8)) {
      proxy.setPolicy(
          request -> {
            log.printf(
                "%d %s %s %s%n",
                System.currentTimeMillis(),
                request.getMethod(),
                request.getTarget(),
                request.findHeader("Range").orElse(""));
            return faults.selectFault(request);
          });
      Files.writeString(
          directory.resolve("environment"),
          proxy.getEnvironment().entrySet().stream()
              .map(variable -> "export " + variable + "\n")
              .collect(Collectors.joining()));
      Thread.currentThread().join();
    }
  }
}
