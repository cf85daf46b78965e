package dev.millrace.bench.compare;

import dev.millrace.bench.support.Checkout;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One job of a system under {@code bench/peers}. */
record Peer(String system, String job, List<String> options) {
  Peer(String system, String job, String... options) {
    this(system, job, List.of(options));
  }

  String getName() {
    return system + " " + job;
  }

  void buildJobs() throws IOException, InterruptedException {
    Checkout.runCommand(List.of(getScript(), "--build"), Redirect.INHERIT);
  }

  /** Starts the peer's process; {@code commandPrefix} pins it to cores. */
  PeerEngine startEngine(
      List<String> commandPrefix, String input, int reducerCount, Path workDirectory)
      throws IOException {
    Path scratchDirectory = Files.createTempDirectory(workDirectory, system);
    var command = new ArrayList<>(commandPrefix);
    command.addAll(
        List.of(
            getScript(), job, input, Integer.toString(reducerCount), scratchDirectory.toString()));
    command.addAll(options);
    return new PeerEngine(getName(), command, scratchDirectory.resolve("stderr.log"));
  }

  private String getScript() {
    return Checkout.resolvePath("bench/peers/" + system + "/serve").toString();
  }
}
