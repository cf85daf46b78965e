package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.core.event.StorageResult.Difference;
import dev.millrace.protocol.message.ProgramChecksums;
import dev.millrace.storage.ProgramFiles;
import dev.millrace.storage.Storage;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares the programs that a job used without shipping them with the workers' files or, if no
 * worker has one, with this machine's.
 *
 * @param workers returns the answers of the workers that can be asked for some paths now
 */
record ProgramComparator(Storage storage, Function<List<String>, List<ProgramChecksums>> workers) {
  private static final Pattern VERSION =
      Pattern.compile("(?s)(?:([^/]*):)?(/.*) ([0-9a-f]{8})(?:[0-9a-f]{8})?");

  /** {@code host} is null for a program that must be the same on all hosts. */
  private record Version(@Nullable String host, String path, int checksum) {
    boolean isOn(ProgramChecksums machine) {
      return ProgramFiles.hasChecksum(machine.getChecksumsOrThrow(path), checksum);
    }

    List<ProgramChecksums> selectHolders(List<ProgramChecksums> machines) {
      return machines.stream().filter(machine -> machine.containsChecksums(path)).toList();
    }
  }

  /** Takes the {@code installed_programs} of an ended job. */
  Difference findDifference(List<String> texts) {
    if (texts.isEmpty()) {
      return Difference.NONE;
    }
    List<Version> versions =
        texts.stream()
            .map(VERSION::matcher)
            .filter(Matcher::matches)
            .map(
                parts ->
                    new Version(
                        parts.group(1), parts.group(2), HexFormat.fromHexDigits(parts.group(3))))
            .toList();
    List<ProgramChecksums> answers =
        workers.apply(versions.stream().map(Version::path).distinct().toList());
    List<Difference> differences =
        versions.stream().map(version -> compareVersion(version, versions, answers)).toList();
    if (differences.contains(Difference.PROGRAM_CHANGED)) {
      return Difference.PROGRAM_CHANGED;
    }
    if (answers.isEmpty() && differences.stream().anyMatch(other -> other != Difference.NONE)) {
      return Difference.PROGRAM_UNREACHABLE;
    }
    if (differences.contains(Difference.PROGRAM_MISSING)) {
      return Difference.PROGRAM_MISSING;
    }
    return differences.contains(Difference.PROGRAM_UNVERIFIABLE) || versions.size() < texts.size()
        ? Difference.PROGRAM_UNVERIFIABLE
        : Difference.NONE;
  }

  private Difference compareVersion(
      Version version, List<Version> versions, List<ProgramChecksums> answers) {
    List<ProgramChecksums> holders = version.selectHolders(answers);
    boolean isOnWorkers = !holders.isEmpty();
    if (!isOnWorkers) {
      holders = version.selectHolders(List.of(readOwnChecksums(version.path())));
    }
    if (holders.isEmpty()) {
      return Difference.PROGRAM_MISSING;
    }
    List<ProgramChecksums> boundHolders =
        holders.stream()
            .filter(machine -> version.host() == null || version.host().equals(machine.getHost()))
            .toList();
    if (!boundHolders.isEmpty()) {
      return boundHolders.stream().allMatch(version::isOn)
          ? Difference.NONE
          : Difference.PROGRAM_CHANGED;
    }
    // Another host may have its own build of a binary or a package.
    if (holders.stream().anyMatch(version::isOn)) {
      return Difference.NONE;
    }
    List<Version> usedBuilds =
        versions.stream().filter(other -> other.path().equals(version.path())).toList();
    boolean hasOnlyNewBuilds =
        holders.stream()
            .noneMatch(machine -> usedBuilds.stream().anyMatch(build -> build.isOn(machine)));
    return isOnWorkers && hasOnlyNewBuilds
        ? Difference.PROGRAM_CHANGED
        : Difference.PROGRAM_UNVERIFIABLE;
  }

  private ProgramChecksums readOwnChecksums(String path) {
    return ProgramChecksums.newBuilder()
        .setHost(ProgramFiles.readHostName())
        .putAllChecksums(ProgramFiles.computeChecksums(storage, List.of(path)))
        .build();
  }
}
