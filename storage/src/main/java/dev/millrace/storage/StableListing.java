package dev.millrace.storage;

import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;

/**
 * Repeats the listing of an input until no rename can have hidden a file from it. A listing takes
 * many calls, and misses a file that moves from a name that it has yet to read to one that it has.
 */
final class StableListing {
  /**
   * A directory in which files keep arriving is never unchanged. Its listing counts after this many
   * of which each holds the files of the one before, if a {@link RenameWatcher} saw no rename
   * during the last. Where that sees nothing, a file is missing only if it was renamed during every
   * one of them, and each time escaped it.
   */
  private static final int GROWING_LISTING_COUNT = 4;

  /** Replaces {@link #GROWING_LISTING_COUNT} after a removal, because that file may be moving. */
  private static final int LISTING_COUNT_AFTER_REMOVAL = 8;

  /** A rename or deletion during this listing, or a later one, refuses the input. */
  private static final int MAX_LISTING_COUNT = 10;

  private static final long INITIAL_DELAY_MILLIS = 5;

  private StableListing() {}

  static InputManifest listInputs(
      Storage storage, List<StoragePath> inputs, boolean allowEmpty, ListingScope scope)
      throws StorageException {
    try (var watcher = new RenameWatcher()) {
      return repeatListing(storage, inputs, allowEmpty, scope, watcher);
    }
  }

  private static InputManifest repeatListing(
      Storage storage,
      List<StoragePath> inputs,
      boolean allowEmpty,
      ListingScope scope,
      RenameWatcher watcher)
      throws StorageException {
    StoragePath renamedPath = null;
    List<InputFile> previousFiles = List.of();
    int requiredCount = GROWING_LISTING_COUNT;
    for (int count = 1; renamedPath == null || count <= MAX_LISTING_COUNT; count++) {
      if (renamedPath != null) {
        waitForRenames(renamedPath, INITIAL_DELAY_MILLIS << (count - 1));
      }
      var directories = new DirectoryVersions();
      // The listing before the decisive one adds the watches, so that they cover all of it.
      RenameWatcher activeWatcher = count >= GROWING_LISTING_COUNT - 1 ? watcher : null;
      Optional<StoragePath> _ = watcher.takeRenamedPath();
      InputManifest manifest =
          new InputLister(storage, allowEmpty, scope, directories, activeWatcher)
              .listInputs(inputs);
      Optional<StoragePath> watchedPath = watcher.takeRenamedPath();
      if (directories.areUnchanged(storage)) {
        return manifest;
      }
      Optional<StoragePath> removedPath =
          findRemovedFile(previousFiles, manifest.files()).or(directories::findVanishedPath);
      if (removedPath.isPresent()) {
        requiredCount = count + LISTING_COUNT_AFTER_REMOVAL;
      }
      renamedPath = removedPath.or(() -> watchedPath).orElse(null);
      if (renamedPath == null && count >= requiredCount) {
        return manifest;
      }
      previousFiles = manifest.files();
    }
    throw new StorageException(
        "The input changed during each of %d or more listings, and %s was renamed or deleted. Submit the job when its files have their final names"
            .formatted(MAX_LISTING_COUNT, renamedPath));
  }

  /** Both lists are sorted by path. */
  private static Optional<StoragePath> findRemovedFile(
      List<InputFile> earlier, List<InputFile> later) {
    int matchCount = 0;
    for (InputFile file : later) {
      if (matchCount < earlier.size()
          && earlier.get(matchCount).path().equals(file.path())
          && earlier.get(matchCount).fileId().equals(file.fileId())) {
        matchCount++;
      }
    }
    return earlier.stream().skip(matchCount).map(InputFile::path).findFirst();
  }

  private static void waitForRenames(StoragePath path, long delayMillis) throws StorageException {
    try {
      Thread.sleep(delayMillis);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw StorageException.wrap(path, new InterruptedIOException("the listing was interrupted"));
    }
  }
}
