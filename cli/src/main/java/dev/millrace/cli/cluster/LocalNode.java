package dev.millrace.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.cli.support.DetachedProcesses;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** One process of a local cluster, and its directory. */
record LocalNode(NodeRole role, int index, String id, Path directory) {
  private static final int LOG_TAIL_LINE_COUNT = 15;

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  Path getLogFile() {
    return directory.resolve("node.log");
  }

  /** Starts the process that {@code builder} describes, and records its identity. */
  Process startProcess(ProcessBuilder builder) throws IOException {
    Files.createDirectories(directory);
    Process process =
        DetachedProcesses.detachCommand(builder)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    Files.writeString(getPidFile(), process.pid() + "\n");
    Files.writeString(
        getIdentityFile(), DetachedProcesses.findIdentity(process.toHandle()).orElse(""));
    return process;
  }

  Optional<Long> findRecordedPid() {
    return readText(getPidFile()).filter(text -> text.matches("[0-9]{1,18}")).map(Long::valueOf);
  }

  /** Returns the node's live process, and never another one that has since got the same PID. */
  Optional<ProcessHandle> findProcess() {
    Optional<String> identity = readText(getIdentityFile());
    return findRecordedPid()
        .flatMap(ProcessHandle::of)
        .filter(
            process ->
                identity.isPresent() && DetachedProcesses.findIdentity(process).equals(identity));
  }

  /** Returns the directory of the live process, if this node's directory is only a copy of it. */
  Optional<Path> findOriginalDirectory() {
    return findProcess()
        .flatMap(
            process -> {
              Path workingDirectory = Path.of("/proc/" + process.pid() + "/cwd");
              try {
                // The original is gone if the directory was moved to another file system.
                return Files.exists(workingDirectory.resolve(getPidFile().getFileName()))
                        && !Files.isSameFile(workingDirectory, directory)
                    ? Optional.of(Files.readSymbolicLink(workingDirectory))
                    : Optional.empty();
              } catch (IOException _) {
                return Optional.empty(); // The process has ended.
              }
            });
  }

  void forgetProcess() throws IOException {
    Files.deleteIfExists(getPidFile());
    Files.deleteIfExists(getIdentityFile());
  }

  String readLogTail() {
    List<String> lines = readText(getLogFile()).orElse("").lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private Path getIdentityFile() {
    return directory.resolve("pid-identity");
  }

  private static Optional<String> readText(Path file) {
    try {
      return Files.exists(file)
          ? Optional.of(new String(Files.readAllBytes(file), UTF_8).strip())
          : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
