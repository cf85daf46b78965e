package dev.millrace.cli.run;

import dev.millrace.cli.submit.DataOptions;
import dev.millrace.cli.submit.LocalArtifact;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.format.record.JobSettings;
import dev.millrace.protocol.config.UserPaths;
import dev.millrace.runtime.pipe.CommandFiles;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Collects the files that travel with a job, each under a distinct name. */
public final class ShippedFiles {
  private final Map<String, Path> pathsByName = new TreeMap<>();
  private final List<String> archiveNames = new ArrayList<>();
  private final Path downloadDirectory;

  public ShippedFiles(Path downloadDirectory) {
    this.downloadDirectory = downloadDirectory;
  }

  /** Returns the local file at {@code uri}, or a downloaded copy of the same name. */
  public Path fetchFile(String option, String uri) {
    if (!uri.matches("(?i)[a-z][a-z0-9]*:/.*")) {
      try {
        return UserPaths.parsePath(uri);
      } catch (IllegalArgumentException e) {
        throw new CommandException(ExitCode.USAGE, "invalid " + option + ": " + e.getMessage(), e);
      }
    }
    StoragePath source = StoragePath.parse(DataOptions.resolveUri(option, uri));
    if (source.isLocal()) {
      return Path.of(source.path());
    }
    try (var storage = new RoutingStorage()) {
      StoragePath file = storage.resolveCanonicalPath(source);
      if (storage.findStatus(file).filter(FileStatus::isDirectory).isPresent()) {
        throw new IOException("it is a directory");
      }
      Path copy =
          Files.createTempDirectory(downloadDirectory, "download-").resolve(source.getName());
      try (InputStream content = storage.openFile(file, 0)) {
        Files.copy(content, copy);
      }
      return copy;
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.USAGE, "cannot ship " + source + ": " + e.getMessage(), e);
    }
  }

  /** Adds {@code URI[#NAME]}, and returns the name. */
  public String addNamedFile(String option, String uriAndName) {
    String[] parts = uriAndName.split("#", 2);
    Path source = fetchFile(option, parts[0]);
    String name = parts.length > 1 ? parts[1] : String.valueOf(source.getFileName());
    addFile(name, source);
    return name;
  }

  /** Adds {@code URI[#NAME]} as an archive that tasks see unpacked. */
  public void addArchive(String option, String uriAndName) {
    archiveNames.add(addNamedFile(option, uriAndName));
  }

  /** Returns whether a task finds {@code name} in its working directory. */
  boolean containsName(String name) {
    return pathsByName.containsKey(name);
  }

  /** Returns the name under which the local file {@code path} is shipped. */
  public Optional<String> findShippedName(Path path) {
    for (Map.Entry<String, Path> file : pathsByName.entrySet()) {
      try {
        if (Files.isSameFile(path, file.getValue())) {
          return Optional.of(file.getKey());
        }
      } catch (IOException _) {
        break; // The path exists only on the workers.
      }
    }
    return Optional.empty();
  }

  public JobSettings addToSettings(JobSettings settings) {
    return CommandFiles.addArchives(settings, archiveNames);
  }

  /** Returns the jars' names, which are numbered because two groups may use one file name. */
  List<String> addLibraries(List<Path> jars) {
    List<String> names = new ArrayList<>();
    for (Path jar : jars) {
      names.add("millrace-library-" + names.size() + "-" + jar.getFileName());
      addFile(names.getLast(), jar);
    }
    return names;
  }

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
