package dev.millrace.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Runs {@code bin/millrace} of the distribution that the property {@code millrace.distribution}
 * names.
 */
public final class Cli {
  public static final Path DISTRIBUTION =
      Path.of(System.getProperty("millrace.distribution", "cli/target/millrace"))
          .toAbsolutePath()
          .normalize();

  private static final String UNUSED_HOME =
      System.getProperty("java.io.tmpdir") + "/millrace-home-" + UUID.randomUUID();

  private Cli() {}

  /** Runs a command to its end. Collections are flattened; other arguments become strings. */
  public static CommandResult runCommand(Object... arguments) {
    return runProcess(buildProcess(arguments));
  }

  /** Prepares a command whose environment or streams the caller needs to change. */
  public static ProcessBuilder buildProcess(Object... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            flattenArguments(DISTRIBUTION.resolve("bin/millrace"), Arrays.asList(arguments)));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // A test must never reach the cluster that the user has configured.
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("MILLRACE_") && !name.equals("MILLRACE_AOT"));
    builder.environment().put("HOME", UNUSED_HOME);
    return builder;
  }

  /** Runs a process to its end, and kills it after {@link Polling#TIMEOUT}. */
  public static CommandResult runProcess(ProcessBuilder builder) {
    try {
      Process process = builder.start();
      Future<String> stdout = readInBackground(process.getInputStream());
      Future<String> stderr = readInBackground(process.getErrorStream());
      try {
        process.getOutputStream().close();
        process.waitFor(Polling.TIMEOUT);
      } finally {
        if (process.isAlive()) {
          process.descendants().forEach(ProcessHandle::destroyForcibly);
          process.toHandle().destroyForcibly();
        }
      }
      return new CommandResult(process.waitFor(), stdout.get(), stderr.get());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (ExecutionException e) {
      throw new IllegalStateException("Cannot read the output of " + builder.command(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted while running " + builder.command());
    }
  }

  public static List<String> flattenArguments(Object... arguments) {
    List<String> strings = new ArrayList<>();
    for (Object argument : arguments) {
      if (argument instanceof Collection<?> collection) {
        strings.addAll(flattenArguments(collection.toArray()));
      } else {
        strings.add(argument.toString());
      }
    }
    return strings;
  }

  private static Future<String> readInBackground(InputStream stream) {
    FutureTask<String> text = new FutureTask<>(() -> new String(stream.readAllBytes(), UTF_8));
    Thread.ofPlatform()
        .daemon()
        .start(text); // Reading a pipe would pin a virtual thread's carrier.
    return text;
  }
}
