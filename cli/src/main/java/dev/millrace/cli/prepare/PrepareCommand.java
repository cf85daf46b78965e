package dev.millrace.cli.prepare;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.Distribution;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Watchdog;
import dev.millrace.storage.file.LocalTrees;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code millrace prepare}. It sets {@code MILLRACE_AOT}, from which the launcher derives each
 * role's options, so that caches are recorded, created and used with the same JVM options.
 */
@Command(
    name = "prepare",
    description = {
      "Create the caches that shorten start-up.",
      "The first command after an installation does this in the background if its user owns the installation."
    })
public final class PrepareCommand implements Callable<Integer> {
  private static final List<String> LAUNCHER_ROLES = List.of("worker", "coordinator", "client");

  @Option(names = "--train", hidden = true)
  private boolean train;

  @Mixin private final JsonOption json = new JsonOption();

  private final Path cacheRoot = Distribution.getRootDirectory().resolve("cache");

  @Override
  public Integer call() throws IOException {
    String buildId =
        Files.readString(Distribution.getRootDirectory().resolve("lib/build.id")).strip();
    Path cacheDirectory = cacheRoot.resolve(buildId + "-" + System.getProperty("java.version"));
    if (train) {
      TrainingRun.runCommands(cacheDirectory.resolve("executor.new"));
      return ExitCode.SUCCESS.getValue();
    }
    Files.createDirectories(cacheRoot);
    File lastCache = cacheDirectory.resolve(LAUNCHER_ROLES.getLast() + ".aot").toFile();
    long modifiedBeforeLockMillis = lastCache.lastModified();
    try (var lock =
        FileChannel.open(
            cacheRoot.resolve("prepare.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lock.lock();
      boolean launcherFoundCaches = System.getProperty("millrace.aot-directory") != null;
      if (!launcherFoundCaches && lastCache.lastModified() == modifiedBeforeLockMillis) {
        try {
          createCaches(cacheDirectory);
        } catch (CommandException e) {
          // On an overloaded machine, a node can be killed while it writes its recording.
          System.err.println("Retrying once: " + e.getMessage());
          createCaches(cacheDirectory);
        }
      }
    }
    json.printResult(
        Map.of("directory", cacheDirectory.toString()),
        _ -> "The start-up caches are in " + cacheDirectory);
    return ExitCode.SUCCESS.getValue();
  }

  private void deleteCaches() throws IOException {
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(cacheRoot, Files::isDirectory)) {
      for (Path directory : directories) {
        LocalTrees.deleteTree(directory);
      }
    }
  }

  private void createCaches(Path cacheDirectory) throws IOException {
    deleteCaches();
    Files.createDirectories(cacheDirectory);
    FileTime startTime = FileTime.from(Instant.now());
    requireSuccess(startLauncher("record", "prepare", "--train"));
    List<CompletableFuture<Process>> creators = new ArrayList<>();
    for (String role : LAUNCHER_ROLES) {
      creators.add(startLauncher("create", role));
    }
    creators.forEach(CompletableFuture::join); // None may outlive a failure and disturb the retry.
    creators.forEach(this::requireSuccess);
    publishCache(cacheDirectory, "executor", startTime);
    for (String role : LAUNCHER_ROLES) {
      Files.delete(cacheDirectory.resolve(role + ".record"));
      publishCache(cacheDirectory, role, startTime);
    }
  }

  private static void publishCache(Path cacheDirectory, String role, FileTime startTime)
      throws IOException {
    Path file = cacheDirectory.resolve(role + ".new");
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true); // A cache that a power loss has damaged can crash the JVM.
    }
    // The launcher then treats the cache as stale if a build ran during the training.
    Files.setLastModifiedTime(file, startTime);
    Files.move(file, cacheDirectory.resolve(role + ".aot"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Starts a process that ends with this one, and returns its exit. */
  private CompletableFuture<Process> startLauncher(String mode, String... arguments)
      throws IOException {
    ProcessBuilder builder = Distribution.createLauncherBuilder(List.of(arguments));
    // The training cluster must not receive the user's token or certificate settings.
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("MILLRACE_") && !name.equals("MILLRACE_JAVA_HOME"));
    builder.environment().put("MILLRACE_AOT", mode);
    Process process =
        builder
            .directory(cacheRoot.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    Watchdog watchdog = Watchdog.forChild(process);
    return process.onExit().whenComplete((_, _) -> watchdog.close());
  }

  private void requireSuccess(CompletableFuture<Process> exit) {
    if (exit.join().exitValue() != 0) {
      throw new CommandException(
          ExitCode.FAILED, "cannot create the start-up caches; see " + getLogFile());
    }
  }

  private Path getLogFile() {
    return cacheRoot.resolve("prepare.log");
  }
}
