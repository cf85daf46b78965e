package dev.millrace.cli.sequential;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Repeats this command in a JVM that waits for a debugger on a loopback port. */
final class JavaDebugger {
  private static final String AGENT_OPTION = "-agentlib:jdwp=";

  private JavaDebugger() {}

  static boolean isAgentLoaded() {
    return getJvmOptions().stream().anyMatch(option -> option.startsWith(AGENT_OPTION));
  }

  /** Returns the exit status of {@code millrace arguments}. */
  static int runWithAgent(List<String> arguments) throws IOException, InterruptedException {
    Path binaries = Path.of(System.getProperty("java.home"), "bin");
    List<String> command = new ArrayList<>();
    command.add(binaries.resolve("java").toString());
    // A JVM with the debugging agent cannot use an ahead-of-time cache.
    getJvmOptions().stream().filter(option -> !option.startsWith("-XX:AOT")).forEach(command::add);
    command.add(AGENT_OPTION + "transport=dt_socket,server=y,suspend=y,address=127.0.0.1:0");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "dev.millrace.cli.Main"));
    command.addAll(arguments);
    System.err.println(
        "Attach your IDE to the port below, or run: "
            + binaries.resolve("jdb")
            + " -attach 127.0.0.1:PORT");
    Process process = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return process.waitFor();
  }

  private static List<String> getJvmOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments();
  }
}
