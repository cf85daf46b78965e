package dev.millrace.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Expands the inputs of one job into a manifest. */
final class InputLister {
  private final Storage storage;
  private final boolean allowEmpty;
  private final Map<String, InputFile> filesByIdentity = new HashMap<>();
  private final Map<StoragePath, List<LocatedStatus.Block>> blocks = new HashMap<>();
  private final Set<StoragePath> skippedPaths = new TreeSet<>();

  /** Whether each visited directory has an input file. Also ends symbolic link cycles. */
  private final Map<StoragePath, Boolean> visitedDirectories = new HashMap<>();

  private final Map<StoragePath, List<LocatedStatus>> prefetchedListings =
      new ConcurrentHashMap<>();
  private final AtomicLong prefetchedEntryCount = new AtomicLong();

  InputLister(Storage storage, boolean allowEmpty) {
    this.allowEmpty = allowEmpty;
    this.storage = storage;
  }

  InputManifest listInputs(List<StoragePath> inputs) throws StorageException {
    if (inputs.isEmpty()) {
      throw new StorageException("The job has no input");
    }
    for (StoragePath input : inputs) {
      addInput(input);
    }
    List<InputFile> files =
        filesByIdentity.values().stream().sorted(Comparator.comparing(InputFile::path)).toList();
    for (int index = 1; index < files.size(); index++) {
      if (files.get(index).path().equals(files.get(index - 1).path())) {
        throw new InputChangedException(files.get(index).path(), "two listings of it differ");
      }
    }
    files.forEach(file -> skippedPaths.remove(file.path()));
    skippedPaths.removeAll(visitedDirectories.keySet());
    return new InputManifest(files, List.copyOf(skippedPaths), blocks);
  }

  private void addInput(StoragePath input) throws StorageException {
    boolean found = false;
    // An existing path is literal, whatever characters it contains.
    Optional<FileStatus> literal = findLiteral(input);
    if (literal.isPresent()) {
      found = addPath(literal.get());
    } else if (Glob.isPattern(input.path())) {
      for (String pattern : Glob.expandBraces(input.path())) {
        found |= addMatches(input.withPath("/"), List.of(pattern.substring(1).split("/", -1)));
      }
    } else {
      throw new StorageException("Input does not exist: " + input);
    }
    if (!found && !allowEmpty) {
      throw new StorageException(
          "Input matches no files: "
              + input
              + (skippedPaths.isEmpty() ? "" : " (names that start with _ or . are skipped)"));
    }
  }

  private Optional<FileStatus> findLiteral(StoragePath path) throws StorageException {
    try {
      return storage.findStatus(path);
    } catch (StorageException e) {
      if (e instanceof StorageUnavailableException || !path.path().contains("{")) {
        throw e;
      }
      return Optional.empty(); // A list of alternatives can be longer than any valid name.
    }
  }

  /** Adds the matches of {@code patterns}, one for each path component, below {@code base}. */
  private boolean addMatches(StoragePath base, List<String> patterns) throws StorageException {
    if (patterns.isEmpty()) {
      Optional<FileStatus> status = storage.findStatus(base);
      return status.isPresent() && addPath(status.get());
    }
    String pattern = patterns.getFirst();
    List<String> remaining = patterns.subList(1, patterns.size());
    if (!Glob.isPattern(pattern)
        || (!pattern.contains("*") && storage.exists(base.resolve(pattern)))) {
      return addMatches(base.resolve(pattern), remaining);
    }
    Predicate<String> matcher = Glob.compileName(pattern);
    if (storage.findStatus(base).filter(FileStatus::isDirectory).isEmpty()) {
      return false;
    }
    boolean found = false;
    for (LocatedStatus entry :
        listEntries(base, matcher, remaining.isEmpty() || Glob.isPattern(remaining.getFirst()))) {
      StoragePath path = entry.status().path();
      if (isHidden(path.getName()) && !isHidden(pattern)) {
        skippedPaths.add(path);
      } else if (remaining.isEmpty()) {
        found |= addEntry(entry);
      } else if (entry.status().isDirectory()) {
        found |= addMatches(path, remaining);
      }
    }
    return found;
  }

  private boolean addPath(FileStatus status) throws StorageException {
    return status.isDirectory()
        ? addDirectory(status.path())
        : addEntry(storage.listLocated(status.path()).getFirst());
  }

  /** Adds {@code entry} and returns whether it is, or contains, an input file. */
  private boolean addEntry(LocatedStatus entry) throws StorageException {
    StoragePath path = entry.status().path();
    return switch (entry.status().kind()) {
      case FILE -> {
        addFile(entry);
        yield true;
      }
      case DIRECTORY -> addDirectory(path);
      case OTHER ->
          throw new StorageException(
              "Input is a dangling symbolic link, pipe, socket or device: " + path);
    };
  }

  private boolean addDirectory(StoragePath path) throws StorageException {
    StoragePath directory = storage.resolveCanonicalPath(path);
    Boolean previous = visitedDirectories.putIfAbsent(directory, false);
    if (previous != null) {
      return previous;
    }
    boolean found = false;
    for (LocatedStatus entry : listEntries(directory, _ -> true, true)) {
      if (isHidden(entry.status().path().getName())) {
        skippedPaths.add(entry.status().path());
      } else {
        found |= addEntry(entry);
      }
    }
    visitedDirectories.put(directory, found);
    return found;
  }

  /**
   * Returns the entries of {@code directory} that match {@code nameFilter}.
   *
   * @param prefetch whether to list its remote subdirectories concurrently, ahead of their visit
   */
  private List<LocatedStatus> listEntries(
      StoragePath directory, Predicate<String> nameFilter, boolean prefetch)
      throws StorageException {
    List<LocatedStatus> listing = prefetchedListings.remove(directory);
    List<LocatedStatus> entries =
        (listing == null ? storage.listLocated(directory) : listing)
            .stream().filter(entry -> nameFilter.test(entry.status().path().getName())).toList();
    if (prefetch && !directory.isLocal()) {
      List<StoragePath> children =
          entries.stream()
              .map(LocatedStatus::status)
              .filter(FileStatus::isDirectory)
              .map(FileStatus::path)
              .filter(path -> !isHidden(path.getName()))
              .toList();
      ConcurrentCalls.runForEachIndex(
          directory,
          children.size(),
          index -> {
            if (prefetchedEntryCount.get() < InputManifest.MAX_FILE_COUNT) {
              List<LocatedStatus> childEntries = storage.listLocated(children.get(index));
              prefetchedListings.put(children.get(index), childEntries);
              prefetchedEntryCount.addAndGet(childEntries.size());
            }
          });
    }
    return entries;
  }

  private void addFile(LocatedStatus entry) throws StorageException {
    FileStatus status = entry.status();
    if (entry.openForWriting()) {
      throw new StorageException("Input file is still open for writing: " + status.path());
    }
    StoragePath path = storage.resolveCanonicalPath(status.path());
    InputFile file =
        new InputFile(path, status.fileId(), status.length(), status.modificationTimeNanos());
    filesByIdentity.merge(
        identifyFile(file),
        file,
        (first, second) -> first.path().compareTo(second.path()) <= 0 ? first : second);
    if (filesByIdentity.size() > InputManifest.MAX_FILE_COUNT) {
      throw new StorageException(
          "The input has more than " + InputManifest.MAX_FILE_COUNT + " files");
    }
    if (!entry.blocks().isEmpty()) {
      blocks.put(path, entry.blocks());
    }
  }

  /** Leaves out the authority, because one HDFS namespace can have several names and addresses. */
  private static String identifyFile(InputFile file) {
    return file.path().isLocal()
        ? file.path().path()
        : file.fileId()
            + " "
            + file.length()
            + " "
            + file.modificationTimeNanos()
            + " "
            + file.path().path();
  }

  private static boolean isHidden(String name) {
    return name.startsWith("_") || name.startsWith(".");
  }
}
