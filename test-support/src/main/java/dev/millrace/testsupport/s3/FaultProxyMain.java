package dev.millrace.testsupport.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Runs a {@link FaultProxy} with TLS for a benchmark, until it is killed. The arguments are {@code
 * SERVER_HOST SERVER_PORT PORT DIRECTORY LATENCY_MILLIS LATE_PERCENT THROTTLED_PERCENT}. A late
 * request waits 2 s. {@code DIRECTORY} gets the certificate, and the file {@code requests} with one
 * line for each request: its arrival time, delay, fault, method, target and range.
 */
public final class FaultProxyMain {
  private FaultProxyMain() {}

  public static void main(String[] arguments) throws Exception {
    var serverAddress = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
    Path directory = Files.createDirectories(Path.of(arguments[3]));
    FaultProxy.Policy faults =
        FaultProxy.createRandomPolicy(
            Duration.ofMillis(Long.parseLong(arguments[4])),
            Double.parseDouble(arguments[5]) / 100,
            Duration.ofSeconds(2),
            Double.parseDouble(arguments[6]) / 100,
            System.nanoTime());
    try (var log = new PrintStream(directory.resolve("requests").toFile(), UTF_8);
        FaultProxy proxy =
            FaultProxy.startWithTls(serverAddress, Integer.parseInt(arguments[2]), directory)) {
      proxy.setPolicy(
          request -> {
            long arrivalMillis = System.currentTimeMillis();
            FaultProxy.Fault fault = faults.selectFault(request);
            log.printf(
                "%d %d %s %s %s %s%n",
                arrivalMillis,
                System.currentTimeMillis() - arrivalMillis,
                fault,
                request.getMethod(),
                request.getTarget(),
                request.findHeader("Range").orElse(""));
            return fault;
          });
      Thread.currentThread().join();
    }
  }
}
