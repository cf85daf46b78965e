package dev.millrace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;

/**
 * A file beside an output that names the staging directory of the sequential run that is replacing
 * it. Such a run has no log, so after a power loss only this tells its output from one that never
 * existed.
 */
public record SwapMarker(Storage storage, StoragePath output) {
  private static final int MAX_BYTES = 255;

  /** Replaces the marker of an earlier run, unless that run has left the output in its swap. */
  public void createFile(StagingLayout layout) throws StorageException {
    Optional<String> conflict = findInterruptedSwap();
    if (conflict.isPresent()) {
      throw new StorageException(conflict.get());
    }
    // A crash must not leave the temporary file of publishFile outside the staging directory.
    StoragePath staged = layout.getRoot().resolve("swap-marker");
    storage.publishFile(staged, layout.getRoot().getName().getBytes(UTF_8));
    storage.deleteRecursively(getPath());
    storage.publishIfAbsent(staged, getPath());
  }

  /** Deletes the marker if it names {@code layout}. */
  public void deleteFile(StagingLayout layout) throws StorageException {
    if (findStagingRoot().equals(Optional.of(layout.getRoot()))) {
      storage.deleteRecursively(getPath());
    }
  }

  /** Returns a message if the output is absent because a sequential run has moved it. */
  Optional<String> findInterruptedSwap() throws StorageException {
    if (!storage.exists(getPath()) || storage.exists(output)) {
      return Optional.empty();
    }
    Optional<StoragePath> root = findStagingRoot();
    return root.isEmpty()
        ? Optional.empty()
        : OutputCommit.findOutputInSwap(storage, root.get())
            .map(
                old ->
                    "An unfinished --sequential --overwrite has moved %s to %s. If that run has died, move the directory back"
                        .formatted(output, old));
  }

  private Optional<StoragePath> findStagingRoot() throws StorageException {
    if (storage
        .findStatus(getPath())
        .filter(file -> file.kind() == FileStatus.Kind.FILE && file.length() <= MAX_BYTES)
        .isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new String(storage.readFile(getPath()), UTF_8))
          .filter(StagingLayout::isRootName)
          .map(output.getParent()::resolve);
    } catch (PathNotFoundException _) {
      return Optional.empty();
    }
  }

  private StoragePath getPath() {
    return output
        .getParent()
        .resolve(".millrace-swap-" + UUID.nameUUIDFromBytes(output.getName().getBytes(UTF_8)));
  }
}
