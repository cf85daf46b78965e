package dev.millrace.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expands the inputs of one job into a manifest. */
final class InputLister {
  /** The suffixes of files that Hadoop, Flume and download tools rename when they are complete. */
  private static final Pattern INCOMPLETE_SUFFIX =
      Pattern.compile(
          "(?i)\\.(_COPYING_|te?mp(\\.(gz|zst|bz2|snappy|lz4|deflate))?|inprogress|crdownload|filepart"
              + "|partial|part)$|\\.inprogress(?=\\.[-0-9a-f]+$)");

  private static final String COPYING_DIRECTORY = "._COPYING_/";

  /** The search of a directory, by its canonical path, for the remaining components of a glob. */
  private record Search(StoragePath directory, List<String> patterns) {}

  private record SearchResult(boolean usedCanonicalPath, boolean hasFile) {}

  private interface DirectoryVisitor {
    boolean addFiles() throws StorageException;
  }

  private final Storage storage;
  private final boolean allowEmpty;
  private final ListingScope scope;
  private final TableFormats tables = new TableFormats();
  private final Map<String, InputFile> filesByIdentity = new HashMap<>();
  private final Map<StoragePath, List<LocatedStatus.Block>> blocks = new HashMap<>();
  private final Set<StoragePath> skippedPaths = new TreeSet<>();

  private final Set<StoragePath> visitedDirectories = new HashSet<>();

  /** Ends cycles of symbolic links. */
  private final Map<Search, SearchResult> searches = new HashMap<>();

  private final Map<StoragePath, List<LocatedStatus>> prefetchedListings =
      new ConcurrentHashMap<>();
  private final AtomicLong prefetchedEntryCount = new AtomicLong();

  /** Whether the current input spells out the suffix of a directory that is being copied. */
  private boolean namesCopyingDirectory;

  InputLister(Storage storage, boolean allowEmpty, ListingScope scope) {
    this.scope = scope;
    this.allowEmpty = allowEmpty;
    this.storage = storage;
  }

  InputManifest listInputs(List<StoragePath> inputs) throws StorageException {
    if (inputs.isEmpty()) {
      throw new StorageException("The job has no input");
    }
    for (StoragePath input : new TreeSet<>(inputs)) {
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
    skippedPaths.removeAll(visitedDirectories);
    tables.checkNoTable(storage, visitedDirectories);
    checkNoInterruptedOverwrite();
    return new InputManifest(files, List.copyOf(skippedPaths), blocks);
  }

  /** A sequential run that died in its swap has left an output in its staging directory. */
  private void checkNoInterruptedOverwrite() throws StorageException {
    List<StoragePath> roots =
        skippedPaths.stream().filter(path -> StagingLayout.isRootName(path.getName())).toList();
    if (!roots.isEmpty()) {
      ConcurrentCalls.runForEach(roots.getLast(), roots, this::checkHoldsNoOutput);
    }
  }

  private void checkHoldsNoOutput(StoragePath stagingRoot) throws StorageException {
    Optional<StoragePath> old;
    try {
      old = OutputCommit.findMovedOutput(storage, stagingRoot);
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      return; // It belongs to another user.
    }
    if (old.isPresent() && storage.exists(stagingRoot.resolve(OutputCommit.OUTPUT_NAME))) {
      throw new StorageException(
          "Input %s is incomplete: an unfinished --sequential --overwrite has moved a directory to %s. If that run has died, move the directory back"
              .formatted(stagingRoot.getParent(), old.get()));
    }
  }

  private Optional<FileStatus> findStatus(StoragePath path) throws StorageException {
    Optional<FileStatus> status = storage.findStatus(path);
    addToScope(path);
    return status;
  }

  private void addToScope(StoragePath path) throws StorageUnavailableException {
    try {
      scope.addPath(resolveLinks(path));
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      scope.addPath(path); // It lies below a file, so it is no output.
    }
  }

  private void addInput(StoragePath namedInput) throws StorageException {
    StoragePath input = namedInput.isLocal() ? namedInput : resolveLiteralPrefix(namedInput);
    namesCopyingDirectory = (input.path() + "/").contains(COPYING_DIRECTORY);
    boolean found = false;
    // An existing path is literal, whatever characters it contains.
    Optional<FileStatus> literal = findLiteral(input);
    if (literal.isPresent()) {
      found = addPath(literal.get(), input.getName());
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

  /** Applies the default authority and mount points to the components before the first pattern. */
  private StoragePath resolveLiteralPrefix(StoragePath input) throws StorageException {
    StoragePath prefix = input;
    while (Glob.isPattern(prefix.path())) {
      prefix = prefix.getParent();
    }
    return storage
        .resolveCanonicalPath(prefix)
        .resolve(input.path().substring(prefix.path().length()));
  }

  private Optional<FileStatus> findLiteral(StoragePath path) throws StorageException {
    try {
      return findStatus(path);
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
      Optional<FileStatus> status = findStatus(base);
      return status.isPresent() && addPath(status.get(), base.getName());
    }
    String pattern = patterns.getFirst();
    List<String> remaining = patterns.subList(1, patterns.size());
    if (pattern.equals(Glob.ANY_DEPTH)) {
      return findStatus(base).filter(FileStatus::isDirectory).isPresent()
          && (remaining.isEmpty() ? addDirectory(base) : addMatchesAtAnyDepth(base, remaining));
    }
    if (!Glob.isPattern(pattern)
        || (!pattern.contains("*") && findStatus(base.resolve(pattern)).isPresent())) {
      return addMatches(base.resolve(pattern), remaining);
    }
    Predicate<String> matcher = Glob.compileName(pattern);
    if (findStatus(base).filter(FileStatus::isDirectory).isEmpty()) {
      return false;
    }
    boolean found = false;
    for (LocatedStatus entry :
        listEntries(base, matcher, remaining.isEmpty() || Glob.isPattern(remaining.getFirst()))) {
      StoragePath path = entry.status().path();
      if (entry.status().isHidden() && !pattern.startsWith("_") && !pattern.startsWith(".")) {
        skippedPaths.add(path);
      } else if (remaining.isEmpty()) {
        found |= addEntry(entry, pattern);
      } else if (entry.status().isDirectory()) {
        found |= addMatches(path, remaining);
      }
    }
    return found;
  }

  private boolean addMatchesAtAnyDepth(StoragePath base, List<String> patterns)
      throws StorageException {
    return searchOnce(
        base,
        patterns,
        () -> {
          boolean found = addMatches(base, patterns);
          for (LocatedStatus entry : listEntries(base, _ -> true, true)) {
            StoragePath path = entry.status().path();
            if (entry.status().isDirectory() && entry.status().isHidden()) {
              skippedPaths.add(path);
            } else if (entry.status().isDirectory()) {
              found |= addMatchesAtAnyDepth(path, patterns);
            }
          }
          return found;
        });
  }

  private boolean addPath(FileStatus status, String namePattern) throws StorageException {
    return status.isDirectory()
        ? addDirectory(status.path())
        : addEntry(storage.listLocated(status.path()).getFirst(), namePattern);
  }

  /**
   * Adds {@code entry} and returns whether it is, or contains, an input file.
   *
   * @param namePattern the component of the input that matched the entry's name
   */
  private boolean addEntry(LocatedStatus entry, String namePattern) throws StorageException {
    StoragePath path = entry.status().path();
    return switch (entry.status().kind()) {
      case FILE -> {
        checkComplete(entry, namePattern);
        addFile(entry);
        yield true;
      }
      case DIRECTORY -> addDirectory(path);
      case OTHER ->
          throw new StorageException(
              "Input is a dangling symbolic link, pipe, socket or device: " + path);
    };
  }

  private boolean addDirectory(StoragePath directory) throws StorageException {
    visitedDirectories.add(directory);
    return searchOnce(
        directory,
        List.of(),
        () -> {
          boolean found = false;
          for (LocatedStatus entry : listEntries(directory, _ -> true, true)) {
            if (entry.status().isHidden()) {
              skippedPaths.add(entry.status().path());
            } else {
              found |= addEntry(entry, "*");
            }
          }
          return found;
        });
  }

  /** Searches a directory under the first of its names, and again under its canonical path. */
  private boolean searchOnce(StoragePath directory, List<String> patterns, DirectoryVisitor visitor)
      throws StorageException {
    var search = new Search(resolveLinks(directory), patterns);
    boolean isCanonical = search.directory().equals(directory);
    SearchResult previous = searches.get(search);
    if (previous != null && (previous.usedCanonicalPath() || !isCanonical)) {
      return previous.hasFile();
    }
    searches.put(search, new SearchResult(isCanonical, false));
    boolean found = visitor.addFiles();
    searches.put(search, new SearchResult(isCanonical, found));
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
    addToScope(directory);
    List<LocatedStatus> listing = prefetchedListings.remove(directory);
    List<LocatedStatus> entries =
        (listing == null ? storage.listLocated(directory) : listing)
            .stream()
                .filter(entry -> nameFilter.test(entry.status().path().getName()))
                .sorted(Comparator.comparing(entry -> entry.status().path().path()))
                .toList();
    for (LocatedStatus entry : entries) {
      TableFormats.checkEntry(entry.status());
      if (entry.status().kind() == FileStatus.Kind.OTHER) {
        addToScope(entry.status().path()); // A link dangles while its target is replaced.
      }
    }
    if (prefetch && !directory.isLocal()) {
      List<StoragePath> children =
          entries.stream()
              .map(LocatedStatus::status)
              .filter(status -> status.isDirectory() && !status.isHidden())
              .map(FileStatus::path)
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

  private void checkComplete(LocatedStatus entry, String namePattern) throws StorageException {
    StoragePath path = entry.status().path();
    if (entry.openForWriting()) {
      throw new StorageException("Input file is still open for writing: " + path);
    }
    if (path.path().contains(COPYING_DIRECTORY) && !namesCopyingDirectory) {
      throw new StorageException(
          "Input file " + path + " is in a directory whose copy is incomplete");
    }
    Matcher suffix = INCOMPLETE_SUFFIX.matcher(path.getName());
    if (suffix.find() && !namePattern.contains(suffix.group())) {
      throw new StorageException(
          ("Input file %s is incomplete, as its suffix %s shows. Wait until it is renamed, delete"
                  + " it, or select files with a glob. An input that spells %2$s out reads it.")
              .formatted(path, suffix.group()));
    }
  }

  /** Of several names of one file, keeps its canonical path, or else the first in byte order. */
  private void addFile(LocatedStatus entry) throws StorageException {
    FileStatus status = entry.status();
    StoragePath path = status.path();
    StoragePath canonicalPath = resolveLinks(path);
    if (!canonicalPath.equals(path)) {
      scope.addPath(canonicalPath);
    }
    tables.addFile(canonicalPath);
    InputFile file =
        new InputFile(path, status.fileId(), status.length(), status.modificationTimeNanos());
    filesByIdentity.merge(
        identifyFile(file, canonicalPath),
        file,
        BinaryOperator.minBy(
            Comparator.comparing(
                    (InputFile named) -> path.isLocal() && !named.path().equals(canonicalPath))
                .thenComparing(InputFile::path)));
    if (filesByIdentity.size() > InputManifest.MAX_FILE_COUNT) {
      throw new StorageException(
          "The input has more than " + InputManifest.MAX_FILE_COUNT + " files");
    }
    if (!entry.blocks().isEmpty()) {
      blocks.put(path, entry.blocks());
    }
  }

  /** Only local paths hold links: the others were resolved before they were listed. */
  private StoragePath resolveLinks(StoragePath path) throws StorageException {
    return path.isLocal() ? storage.resolveCanonicalPath(path) : path;
  }

  /** Leaves out the authority, because one HDFS namespace can have several names and addresses. */
  private static String identifyFile(InputFile file, StoragePath canonicalPath) {
    return file.path().isLocal()
        ? canonicalPath.path()
        : file.fileId()
            + " "
            + file.length()
            + " "
            + file.modificationTimeNanos()
            + " "
            + file.path().path();
  }
}
