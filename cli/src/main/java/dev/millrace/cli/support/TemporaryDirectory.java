package dev.millrace.cli.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/** A private directory that is deleted when it is closed or the JVM shuts down. */
public final class TemporaryDirectory implements AutoCloseable {
  private final Path path;
  private final Thread shutdownHook = new Thread(this::deleteDirectory);

  private TemporaryDirectory(Path path) {
    this.path = path;
  }

  public static TemporaryDirectory create() throws IOException {
    var directory = new TemporaryDirectory(Files.createTempDirectory("millrace-"));
    Runtime.getRuntime().addShutdownHook(directory.shutdownHook);
    return directory;
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() {
    deleteDirectory();
  }

  private void deleteDirectory() {
    FileUtils.deleteQuietly(path.toFile());
  }
}
