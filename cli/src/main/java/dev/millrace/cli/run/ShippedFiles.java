package dev.millrace.cli.run;

import dev.millrace.cli.submit.LocalArtifact;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects the files that travel with a job, each under a distinct name. */
public final class ShippedFiles {
  private final Map<String, Path> pathsByName = new TreeMap<>();

  public void addFile(Path path) {
    addFile(String.valueOf(path.getFileName()), path);
  }

  public void addFile(String name, Path path) {
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      String problem = Files.exists(path) ? "is not a readable file" : "does not exist";
      throw new CommandException(ExitCode.USAGE, "cannot ship " + path + ": it " + problem);
    }
    if (name.contains("/") || name.matches("\\.{0,2}")) {
      throw new CommandException(
          ExitCode.USAGE, "cannot ship " + path + ": '" + name + "' is not a file name");
    }
    Path absolutePath = path.toAbsolutePath();
    Path previous = pathsByName.put(name, absolutePath);
    if (previous != null && !previous.normalize().equals(absolutePath.normalize())) {
      throw new CommandException(
          ExitCode.USAGE,
          "cannot ship both " + previous + " and " + path + " under the name " + name);
    }
  }

  public List<LocalArtifact> toArtifacts(boolean executable) {
    return pathsByName.entrySet().stream()
        .map(entry -> new LocalArtifact(entry.getKey(), entry.getValue(), executable))
        .toList();
  }
}
