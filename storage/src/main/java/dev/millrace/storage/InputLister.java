package dev.millrace.storage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expands the inputs of one job into a manifest. */
final class InputLister {
  /** The search of a directory, by its canonical path, for the remaining components of a glob. */
  private record Search(StoragePath directory, List<String> patterns) {}

  private record SearchResult(StoragePath usedName, boolean hasFile) {}

  private interface DirectoryVisitor {
    boolean addFiles() throws StorageException;
  }

  private final Storage storage;
  private final boolean allowEmpty;
  private final ListingScope scope;
  private final DirectoryVersions directories;
  private final @Nullable RenameWatcher watcher;
  private final IncompleteNames incompleteNames = new IncompleteNames();
  private final ExpandedGlobs expandedGlobs = new ExpandedGlobs();
  private final TableFormats tables = new TableFormats();
  private final Map<String, InputFile> filesByIdentity = new HashMap<>();
  private final Map<StoragePath, List<LocatedStatus.Block>> blocks = new HashMap<>();
  private final Map<StoragePath, String> keysByDirectory = new HashMap<>();
  private final Set<StoragePath> skippedPaths = new TreeSet<>();

  private final Set<StoragePath> visitedDirectories = new HashSet<>();

  /** Ends cycles of symbolic links. */
  private final Map<Search, SearchResult> searches = new HashMap<>();

  private final Map<StoragePath, PrefetchedListing> prefetchedListings = new ConcurrentHashMap<>();
  private final Map<StoragePath, Optional<FileStatus>> prefetchedStatuses =
      new ConcurrentHashMap<>();
  private final AtomicLong prefetchedEntryCount = new AtomicLong();

  InputLister(
      Storage storage,
      boolean allowEmpty,
      ListingScope scope,
      DirectoryVersions directories,
      @Nullable RenameWatcher watcher) {
    this.watcher = watcher;
    this.directories = directories;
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
    incompleteNames.checkAllNamed();
    expandedGlobs.checkNoUncommittedInput(inputs);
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
    Optional<FileStatus> prefetched = prefetchedStatuses.remove(path);
    Optional<FileStatus> status =
        prefetched == null ? InputFile.findStatus(storage, path) : prefetched;
    addToScope(path);
    status.ifPresent(directories::addStatus);
    if (status.isPresent()) {
      checkNoDanglingLink(status.get());
    } else if (path.isLocal()) {
      Optional<FileStatus> ancestor = Optional.empty();
      for (StoragePath child = path;
          ancestor.isEmpty() && !child.isRoot();
          child = child.getParent()) {
        ancestor = storage.findStatus(child.getParent());
      }
      if (ancestor.isPresent()) {
        checkNoDanglingLink(ancestor.get());
      }
    }
    if (status.isEmpty() && prefetched == null) {
      SwapMarker.checkNoSwapAbove(storage, path);
    }
    return status;
  }

  /** The target of such a link may be a directory of input files, on a disk that is not mounted. */
  private void checkNoDanglingLink(FileStatus status) throws StorageException {
    if (status.kind() == FileStatus.Kind.OTHER
        && !(status.path().isLocal()
            && storage
                .findStatus(resolveLinks(status.path()))
                .filter(target -> target.kind() == FileStatus.Kind.OTHER)
                .isPresent())) {
      throw createKindFailure(status.path());
    }
  }

  private static StorageException createKindFailure(StoragePath path) {
    return new StorageException(
        "Input is a dangling symbolic link, pipe, socket or device: " + path);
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
    boolean found = false;
    // An existing path is literal, whatever characters it contains.
    Optional<FileStatus> literal = findLiteral(input);
    if (literal.isPresent()) {
      found = addPath(literal.get(), input.getName());
      expandedGlobs.addInput(storage, literal.get(), found);
    } else if (Glob.isPattern(input.path())) {
      found = addAlternatives(input);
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

  /**
   * Adds the matches of each alternative of a glob. Each must have files, as if a shell had made it
   * an input of its own. Those that differ only after a wildcard in their last component, as in
   * {@code *.{csv,tsv}}, count as one.
   */
  private boolean addAlternatives(StoragePath input) throws StorageException {
    Map<String, Boolean> hasFileByStem = new LinkedHashMap<>();
    for (String pattern : Glob.expandBraces(input.path())) {
      List<String> components = List.of(pattern.substring(1).split("/", -1));
      if (!input.isLocal()) {
        prefetchGlob(new Search(input.withPath("/"), components));
      }
      hasFileByStem.merge(
          pattern.substring(0, pattern.lastIndexOf('/') + 1)
              + components.getLast().replaceFirst("(?s)[*?\\[].*", "*"),
          addMatches(input.withPath("/"), components),
          Boolean::logicalOr);
    }
    boolean found = hasFileByStem.containsValue(true);
    for (Map.Entry<String, Boolean> stem : hasFileByStem.entrySet()) {
      if (found && !stem.getValue() && !allowEmpty) {
        throw new StorageException(
            "The alternative %s of input %s matches no files; remove it, or pass --allow-empty-input"
                .formatted(stem.getKey(), input));
      }
    }
    return found;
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
    } catch (DisabledMountException e) {
      if (!Glob.isPattern(path.path())) {
        throw e;
      }
      return Optional.empty(); // Its matches may be in other mount points.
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
      incompleteNames.addNamedPath(base.resolve(pattern));
      watchRenames(base, (name, _) -> name.equals(pattern));
      return addMatches(base.resolve(pattern), remaining);
    }
    Predicate<String> matcher = Glob.compileName(pattern);
    if (findStatus(base).filter(FileStatus::isDirectory).isEmpty()) {
      return false;
    }
    return searchOnce(base, patterns, () -> addMatchingEntries(base, pattern, matcher, remaining));
  }

  private boolean addMatchingEntries(
      StoragePath base, String pattern, Predicate<String> matcher, List<String> remaining)
      throws StorageException {
    boolean found = false;
    for (LocatedStatus entry :
        listEntries(
            base,
            matcher,
            (name, isDirectory) -> (isDirectory || remaining.isEmpty()) && matcher.test(name),
            remaining.isEmpty())) {
      StoragePath path = entry.status().path();
      if (entry.status().isHidden() && !pattern.startsWith("_") && !pattern.startsWith(".")) {
        skippedPaths.add(path);
      } else if (remaining.isEmpty()) {
        found |= addEntry(entry, pattern);
      } else if (!entry.status().isDirectory()) {
        checkNoDanglingLink(entry.status());
      } else if (addMatches(path, remaining)) {
        incompleteNames.addEntry(storage, entry.status(), pattern);
        found = true;
      }
    }
    return found;
  }

  private boolean addMatchesAtAnyDepth(StoragePath base, List<String> patterns)
      throws StorageException {
    return searchOnce(
        base,
        Stream.concat(Stream.of(Glob.ANY_DEPTH), patterns.stream()).toList(),
        () -> {
          PrefetchedListing listing = prefetchedListings.get(base);
          boolean found = addMatches(base, patterns);
          if (listing != null) {
            prefetchedListings.put(base, listing); // The search for matches may have taken it.
          }
          for (LocatedStatus entry :
              listEntries(base, _ -> true, (_, isDirectory) -> isDirectory, false)) {
            StoragePath path = entry.status().path();
            if (entry.status().isDirectory() && entry.status().isHidden()) {
              skippedPaths.add(path);
            } else if (entry.status().isDirectory() && addMatchesAtAnyDepth(path, patterns)) {
              incompleteNames.addEntry(storage, entry.status(), Glob.ANY_DEPTH);
              found = true;
            } else if (!entry.status().isHidden()) {
              checkNoDanglingLink(entry.status());
            }
          }
          return found;
        });
  }

  private boolean addPath(FileStatus status, String namePattern) throws StorageException {
    incompleteNames.addNamedPath(status.path());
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
    boolean found =
        switch (entry.status().kind()) {
          case FILE -> {
            checkClosed(entry);
            addFile(entry);
            yield true;
          }
          case DIRECTORY -> {
            directories.addStatus(entry.status());
            yield addDirectory(path);
          }
          case OTHER -> throw createKindFailure(path);
        };
    if (found) {
      incompleteNames.addEntry(storage, entry.status(), namePattern);
    }
    return found;
  }

  private boolean addDirectory(StoragePath directory) throws StorageException {
    visitedDirectories.add(directory);
    return searchOnce(
        directory,
        List.of(),
        () -> {
          boolean found = false;
          for (LocatedStatus entry : listEntries(directory, _ -> true, (_, _) -> true, true)) {
            if (entry.status().isHidden()) {
              skippedPaths.add(entry.status().path());
            } else {
              found |= addEntry(entry, "*");
            }
          }
          return found;
        });
  }

  /** Searches a directory under the first of its names, and again under each preferred one. */
  private boolean searchOnce(StoragePath directory, List<String> patterns, DirectoryVisitor visitor)
      throws StorageException {
    var search = new Search(resolveLinks(directory), patterns);
    SearchResult previous = searches.get(search);
    if (previous != null && compareNames(directory, previous.usedName()) >= 0) {
      return previous.hasFile();
    }
    searches.put(search, new SearchResult(directory, false));
    boolean found = visitor.addFiles();
    searches.put(search, new SearchResult(directory, found));
    return found;
  }

  /**
   * Returns the entries of {@code directory} that match {@code nameFilter}.
   *
   * @param mayBeInput selects the entries that must not vanish while the input is listed, by their
   *     name and by whether they are known to be directories
   * @param prefetch whether to list its remote subdirectories concurrently, ahead of their visit
   */
  private List<LocatedStatus> listEntries(
      StoragePath directory,
      Predicate<String> nameFilter,
      BiPredicate<String, Boolean> mayBeInput,
      boolean prefetch)
      throws StorageException {
    addToScope(directory);
    BiPredicate<String, Boolean> mustStay = mayBeInput.and((name, _) -> !isTemporaryName(name));
    watchRenames(directory, mustStay);
    PrefetchedListing listing = prefetchedListings.remove(directory);
    List<LocatedStatus> allEntries =
        listing == null || !listing.hasAllFiles(name -> mayBeInput.test(name, false))
            ? listDirectory(
                directory,
                vanishedName -> {
                  boolean isRequired = mustStay.test(vanishedName, false);
                  if (isRequired) {
                    directories.addVanishedPath(directory.resolve(vanishedName));
                  }
                  return isRequired;
                })
            : listing.entries();
    SwapMarker.checkEntries(storage, allEntries, nameFilter);
    List<LocatedStatus> entries =
        allEntries.stream()
            .filter(entry -> nameFilter.test(entry.status().path().getName()))
            .sorted(Comparator.comparing(entry -> entry.status().path().path()))
            .toList();
    for (LocatedStatus entry : entries) {
      tables.checkEntry(entry.status());
      if (!entry.status().isHidden()) {
        directories.addStatus(entry.status());
      }
      if (entry.status().kind() == FileStatus.Kind.OTHER) {
        addToScope(entry.status().path()); // A link dangles while its target is replaced.
      }
    }
    if (prefetch && !directory.isLocal()) {
      ConcurrentCalls.runForEach(
          directory, selectSubdirectories(entries), child -> prefetchListing(child, "*"));
    }
    return entries;
  }

  private static List<StoragePath> selectSubdirectories(List<LocatedStatus> entries) {
    return entries.stream()
        .map(LocatedStatus::status)
        .filter(status -> status.isDirectory() && !status.isHidden())
        .map(FileStatus::path)
        .toList();
  }

  /** Makes the calls that {@link #addMatches} will need, concurrently within each depth. */
  private void prefetchGlob(Search glob) throws StorageUnavailableException {
    Set<Search> knownSearches = ConcurrentHashMap.newKeySet();
    try {
      for (List<Search> level = List.of(glob); !level.isEmpty(); ) {
        Set<Search> nextLevel = ConcurrentHashMap.newKeySet();
        ConcurrentCalls.runForEach(
            glob.directory(),
            level,
            search ->
                prefetchSearch(search).stream().filter(knownSearches::add).forEach(nextLevel::add));
        level = List.copyOf(nextLevel);
      }
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException _) {
      // The search repeats that call once it has added the path to the scope.
    }
  }

  /** Makes the calls for the first component of {@code search}, and returns the searches below. */
  private List<Search> prefetchSearch(Search search) throws StorageException {
    StoragePath base = search.directory();
    if (search.patterns().isEmpty()) {
      var _ = prefetchStatus(base);
      return List.of();
    }
    String pattern = search.patterns().getFirst();
    List<String> remaining = search.patterns().subList(1, search.patterns().size());
    if (!Glob.isPattern(pattern)
        || (!pattern.contains("*") && prefetchStatus(base.resolve(pattern)).isPresent())) {
      return List.of(new Search(base.resolve(pattern), remaining));
    }
    if (prefetchStatus(base).filter(FileStatus::isDirectory).isEmpty()) {
      return List.of();
    }
    String lastPattern = search.patterns().getLast();
    prefetchListing(base, lastPattern.equals(Glob.ANY_DEPTH) ? "*" : lastPattern);
    if (remaining.isEmpty()) {
      return List.of();
    }
    PrefetchedListing listing = prefetchedListings.get(base);
    List<StoragePath> children =
        listing == null ? List.of() : selectSubdirectories(listing.entries());
    if (pattern.equals(Glob.ANY_DEPTH)) {
      return Stream.concat(
              Stream.of(new Search(base, remaining)),
              children.stream().map(child -> new Search(child, search.patterns())))
          .toList();
    }
    Predicate<String> matcher = Glob.compileName(pattern);
    return children.stream()
        .filter(child -> matcher.test(child.getName()))
        .map(child -> new Search(child, remaining))
        .toList();
  }

  private Optional<FileStatus> prefetchStatus(StoragePath path) throws StorageException {
    Optional<FileStatus> prefetched = prefetchedStatuses.get(path);
    if (prefetched != null) {
      return prefetched;
    }
    Optional<FileStatus> status = InputFile.findStatus(storage, path);
    if (status.isEmpty()) {
      SwapMarker.checkNoSwapAbove(storage, path);
    }
    status.ifPresent(directories::addStatus); // It must precede a prefetched listing.
    prefetchedStatuses.put(path, status);
    return status;
  }

  private void prefetchListing(StoragePath directory, String filePattern) throws StorageException {
    if (prefetchedEntryCount.get() < InputManifest.MAX_FILE_COUNT
        && !prefetchedListings.containsKey(directory)) {
      List<LocatedStatus> entries = listDirectory(directory, _ -> false);
      prefetchedListings.put(
          directory, PrefetchedListing.filterFiles(entries, Glob.compileName(filePattern)));
      prefetchedEntryCount.addAndGet(entries.size());
    }
  }

  private List<LocatedStatus> listDirectory(StoragePath directory, Predicate<String> isRequired)
      throws StorageException {
    // Both times, because an outage may end or begin with the listing.
    requireAllServers(directory);
    List<LocatedStatus> entries = storage.listLocated(directory, isRequired);
    requireAllServers(directory);
    return entries;
  }

  private void requireAllServers(StoragePath directory) throws StorageException {
    if (!directory.isLocal()) {
      storage.requireAllServers(directory);
    }
  }

  private void watchRenames(StoragePath directory, BiPredicate<String, Boolean> filter)
      throws StorageException {
    if (watcher != null) {
      storage.watchRenames(directory, filter, watcher);
    }
  }

  /** Writers keep files under such names until they are complete, so these vanish all the time. */
  private static boolean isTemporaryName(String name) {
    return name.startsWith(".")
        || (name.startsWith("_") && !name.contains("="))
        || IncompleteNames.hasMarker(name);
  }

  private static void checkClosed(LocatedStatus entry) throws StorageException {
    StoragePath path = entry.status().path();
    if (entry.openForWriting()) {
      throw new StorageException(
          "Input file is still open for writing"
              + (path.path().contains("/.snapshot/")
                  ? ", or may have been when the snapshot was taken: "
                  : ": ")
              + path);
    }
  }

  /** Of several names of one file, keeps the preferred one, or else the first in byte order. */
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
    String identity = identifyFile(file, canonicalPath, entry.firstBlockId());
    InputFile previous = filesByIdentity.putIfAbsent(identity, file);
    if (previous != null) {
      int order = compareNames(path, previous.path());
      if (order < 0 || (order == 0 && path.compareTo(previous.path()) < 0)) {
        filesByIdentity.put(identity, file);
      }
    }
    if (filesByIdentity.size() > InputManifest.MAX_FILE_COUNT) {
      throw new StorageException(
          "The input has more than " + InputManifest.MAX_FILE_COUNT + " files");
    }
    if (!entry.blocks().isEmpty()) {
      blocks.put(path, entry.blocks());
    }
  }

  /**
   * Orders two names of one file or directory, the preferred one first. That has fewer symbolic
   * links, or else more {@code COLUMN=VALUE} components, since those give its rows columns.
   */
  private int compareNames(StoragePath first, StoragePath second) throws StorageException {
    if (first.equals(second)) {
      return 0;
    }
    int order = Integer.compare(countLinks(first), countLinks(second));
    return order != 0 ? order : Integer.compare(countPartitions(second), countPartitions(first));
  }

  private int countLinks(StoragePath path) throws StorageException {
    StoragePath canonicalPath = resolveLinks(path);
    if (canonicalPath.equals(path)) {
      return 0;
    }
    boolean isLink = !resolveLinks(path.getParent()).resolve(path.getName()).equals(canonicalPath);
    return countLinks(path.getParent()) + (isLink ? 1 : 0);
  }

  private static int countPartitions(StoragePath path) {
    return path.isRoot() ? 0 : countPartitions(path.getParent()) + (path.isPartition() ? 1 : 0);
  }

  /** Only local paths hold links: the others were resolved before they were listed. */
  private StoragePath resolveLinks(StoragePath path) throws StorageException {
    return path.isLocal() ? storage.resolveCanonicalPath(path) : path;
  }

  /**
   * Leaves out the authority, because one HDFS namespace can have several names and addresses. A
   * block or a local directory's key also replaces the path, which can be mounted twice. Each
   * snapshot has its own files.
   */
  private String identifyFile(InputFile file, StoragePath canonicalPath, String blockId)
      throws StorageException {
    String version = file.fileId() + " " + file.length() + " " + file.modificationTimeNanos() + " ";
    if (canonicalPath.isLocal()) {
      StoragePath directory = canonicalPath.getParent();
      if (!keysByDirectory.containsKey(directory)) {
        keysByDirectory.put(directory, storage.getDirectoryKey(directory));
      }
      return version + keysByDirectory.get(directory) + "/" + canonicalPath.getName();
    }
    String path = file.path().path();
    int snapshotIndex = path.indexOf("/.snapshot/");
    String snapshotPath = snapshotIndex < 0 ? "" : path.substring(snapshotIndex);
    return version + (blockId.isEmpty() ? path : blockId + snapshotPath);
  }
}
