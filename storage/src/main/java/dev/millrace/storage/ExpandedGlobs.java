package dev.millrace.storage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses uncommitted data that a shell may have spelled out for a glob. Quoted, that glob would
 * refuse or skip it. The other entries of a directory are no evidence, because they may have
 * arrived since the expansion.
 */
final class ExpandedGlobs {
  /** While a job of Hadoop, Spark or Beam runs, its output directory may hold nothing else. */
  private static final Pattern STAGING_NAME =
      Pattern.compile("_temporary|beam-temp-.*-[0-9a-f]{32}");

  private static final Pattern SET_ASIDE_NAME = Pattern.compile("_(bad-records|replaced)-.*");

  /**
   * One component of the inputs that a glob may have matched. Those have the same top-level
   * directory and the same number of components.
   */
  private record Position(String topLevelName, int componentCount, int index) {}

  /** An input, and the ancestor or the input itself whose name shows it to be uncommitted. */
  private record UncommittedInput(StoragePath input, StoragePath component, Position position) {}

  private final Set<Position> ordinaryPositions = new HashSet<>();
  private final Set<StoragePath> parentsOfOrdinaryNames = new HashSet<>();
  private final List<UncommittedInput> uncommittedInputs = new ArrayList<>();

  /** Notes an input that is an existing path. */
  void addInput(Storage storage, FileStatus input, boolean hasFile) throws StorageException {
    if (!input.path().isLocal()) {
      return;
    }
    String[] names = input.path().path().substring(1).split("/", -1);
    StoragePath component = input.path();
    for (int index = names.length - 1; index >= 0; index--) {
      var position = new Position(names[0], names.length, index);
      boolean isDirectory = index < names.length - 1 || input.isDirectory();
      if (!STAGING_NAME.matcher(names[index]).matches()
          && !SET_ASIDE_NAME.matcher(names[index]).matches()
          && IncompleteNames.findMarker(storage, component, isDirectory).isEmpty()) {
        ordinaryPositions.add(position);
        parentsOfOrdinaryNames.add(component.getParent());
      } else if (hasFile) {
        uncommittedInputs.add(new UncommittedInput(input.path(), component, position));
      }
      component = component.getParent();
    }
  }

  /**
   * Fails for an uncommitted name where another input has none, or for a staging directory that
   * does not supplement its parent.
   */
  void checkNoUncommittedInput(List<StoragePath> inputs) throws StorageException {
    for (UncommittedInput uncommitted : uncommittedInputs) {
      StoragePath component = uncommitted.component();
      if (ordinaryPositions.contains(uncommitted.position())
          || parentsOfOrdinaryNames.contains(component.getParent())
          || (STAGING_NAME.matcher(component.getName()).matches()
              && !(component.equals(uncommitted.input())
                  && inputs.contains(component.getParent())))) {
        throw new StorageException(
            "Input %s holds uncommitted data, and a shell may have added it for a glob. Put the glob in quotes, or to read it, name it as '%s%s'"
                .formatted(
                    uncommitted.input(),
                    component.getParent().resolve("{" + component.getName() + "}"),
                    uncommitted.input().path().substring(component.path().length())));
      }
    }
  }
}
