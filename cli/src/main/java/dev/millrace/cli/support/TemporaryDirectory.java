package dev.millrace.cli.support;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.LocalTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A private directory that is deleted when it is closed or this process ends in any way. */
public final class TemporaryDirectory implements AutoCloseable {
  /** The parent of all instances, so that a process starts only one watchdog. */
  private static @Nullable Path processDirectory;

  private final Path path;

  private TemporaryDirectory(Path path) {
    this.path = path;
  }

  public static synchronized TemporaryDirectory create() throws IOException {
    if (processDirectory == null) {
      processDirectory = createProcessDirectory();
    }
    return new TemporaryDirectory(Files.createTempDirectory(processDirectory, ""));
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() {
    LocalTrees.deleteTreeQuietly(path);
  }

  private static Path createProcessDirectory() throws IOException {
    Path directory = Files.createTempDirectory("millrace-");
    Watchdog watchdog = Watchdog.forPath(StoragePath.of(directory));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  LocalTrees.deleteTreeQuietly(directory);
                  watchdog.close();
                }));
    return directory;
  }
}
