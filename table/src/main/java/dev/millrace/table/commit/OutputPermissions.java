package dev.millrace.table.commit;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.LocatedStatus;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.Permissions;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Gives a job's files the permissions of the output that they replace, or else those that the
 * submitter's umask allows. Only an entry that differs is changed, and the calls for different
 * entries overlap.
 */
public final class OutputPermissions {
  private static final int STICKY_BIT = 01000;
  private static final int GROUP_BITS = 0070;
  private static final int OTHER_BITS = 0007;

  private static final BinaryOperator<FileStatus> MORE_RESTRICTIVE =
      BinaryOperator.minBy(
          Comparator.comparingInt(
              entry -> Integer.bitCount(entry.permissions().mode() & (GROUP_BITS | OTHER_BITS))));

  private final FileSystem storage;
  private final FileStatus oldRoot;
  private final OutputListing oldOutput;

  // The most restrictive part and subdirectory at any depth below each old directory.
  private final Map<String, FileStatus> fileTemplates = new HashMap<>();
  private final Map<String, FileStatus> directoryTemplates = new HashMap<>();

  OutputPermissions(FileSystem storage, FileStatus oldRoot, OutputListing oldOutput) {
    this.storage = storage;
    this.oldRoot = oldRoot;
    this.oldOutput = oldOutput;
    oldOutput.directories().forEach((path, entry) -> addTemplate(directoryTemplates, path, entry));
    oldOutput
        .files()
        .forEach(
            (path, entry) -> {
              if (OutputListing.isReplaceable(entry.status())) {
                addTemplate(fileTemplates, path, entry.status());
              }
            });
  }

  /**
   * Creates a staging directory that only the job can enter, and its missing ancestors under {@code
   * umask}.
   *
   * @param tasksRunAsOwner if false, a class of users that may write to a new directory keeps its
   *     permissions, because the tasks may belong to it
   */
  public static void createStagingRoot(
      FileSystem storage, StoragePath root, int umask, boolean tasksRunAsOwner)
      throws StorageException {
    createDirectory(storage, root, GROUP_BITS | OTHER_BITS, umask, tasksRunAsOwner);
  }

  /** Like {@link #createStagingRoot}, for a directory whose files others will read in place. */
  public static void createDirectories(
      FileSystem storage, StoragePath directory, int umask, boolean tasksRunAsOwner)
      throws StorageException {
    if (!storage.exists(directory)) {
      createDirectory(storage, directory, 0, umask, tasksRunAsOwner);
    }
  }

  private static void createDirectory(
      FileSystem storage, StoragePath directory, int deniedBits, int umask, boolean tasksRunAsOwner)
      throws StorageException {
    try {
      storage.createDirectory(directory);
    } catch (PathNotFoundException _) {
      createDirectory(storage, directory.getParent(), 0, umask, tasksRunAsOwner);
      storage.createDirectory(directory);
    }
    FileStatus created = storage.getStatus(directory);
    int mode = created.permissions().mode();
    int clearedBits =
        mode & (deniedBits | umask) & ~(tasksRunAsOwner ? 0 : selectClasses(mode, 0022));
    if (clearedBits != 0 && (deniedBits != 0 || !hasDefaultAcl(storage, created))) {
      storage.setMode(directory, mode & ~clearedBits);
    }
    storage.syncDirectory(directory.getParent());
  }

  /** Clears the bits of {@code umask}. As in POSIX, an inherited default ACL overrides it. */
  static void applyUmask(
      FileSystem storage, StoragePath directory, OutputListing listing, int umask)
      throws StorageException {
    FileStatus root = storage.getStatus(directory);
    // Only its owner can change a file. That of another user is protected by its directory.
    List<FileStatus> entries =
        listEntries(root, listing).stream()
            .map(Map.Entry::getValue)
            .filter(entry -> (entry.permissions().mode() & umask) != 0)
            .filter(entry -> entry.permissions().owner().equals(root.permissions().owner()))
            .toList();
    if (!entries.isEmpty() && !hasDefaultAcl(storage, root)) {
      ConcurrentCalls.runForEach(
          directory,
          entries,
          entry -> storage.setMode(entry.path(), entry.permissions().mode() & ~umask));
      storage.syncDirectory(directory);
    }
  }

  /**
   * Copies to each entry the permissions of the old one with its path, or else of the most
   * restrictive one below its nearest old ancestor.
   */
  void copyToTree(StoragePath directory, OutputListing listing) throws StorageException {
    ConcurrentCalls.runForEach(
        directory,
        listEntries(storage.getStatus(directory), listing),
        entry -> {
          FileStatus template = findTemplate(entry.getKey(), entry.getValue().isDirectory());
          storage.copyReplication(template.path(), entry.getValue().path());
          if (entry.getKey().isEmpty() || oldOutput.directories().containsKey(entry.getKey())) {
            storage.copyDirectoryAttributes(template.path(), entry.getValue().path());
          }
          copyPermissions(template, entry.getValue());
        });
    storage.syncDirectory(directory);
  }

  /**
   * Closes {@code directory} to those who may be unable to read all of the old output. It grants
   * nothing.
   */
  void restrictDirectory(StoragePath directory) throws StorageException {
    FileStatus entry = storage.getStatus(directory);
    int mode = entry.permissions().mode();
    List<String> acl = readAcl(storage, entry);
    List<String> oldAcl = readAcl(storage, oldRoot);
    for (FileStatus template :
        List.of(
            oldRoot,
            directoryTemplates.getOrDefault("", oldRoot),
            fileTemplates.getOrDefault("", oldRoot))) {
      Permissions old = template.permissions();
      int allowedBits = selectClasses(old.mode(), template.isDirectory() ? 0011 : 0044);
      boolean hasSameClasses =
          old.group().equals(entry.permissions().group()) && acl.equals(oldAcl);
      boolean isPublic = allowedBits == (GROUP_BITS | OTHER_BITS) && oldAcl.isEmpty();
      mode &= ~(GROUP_BITS | OTHER_BITS) | (hasSameClasses || isPublic ? allowedBits : 0);
    }
    if (mode != entry.permissions().mode()) {
      storage.setMode(directory, mode);
      storage.syncDirectory(directory);
    }
  }

  /**
   * Lets a group that may read {@code directory}, and rename it, also move its files. The group
   * could otherwise not replace the table that holds it.
   */
  static void shareWithParentGroup(FileSystem storage, StoragePath directory, StoragePath parent)
      throws StorageException {
    FileStatus entry = storage.getStatus(directory);
    Permissions shared = storage.getStatus(parent).permissions();
    if ((entry.permissions().mode() & GROUP_BITS) == 0050
        && (shared.mode() & (STICKY_BIT | GROUP_BITS)) == GROUP_BITS
        && shared.group().equals(entry.permissions().group())
        && readAcl(storage, entry).isEmpty()) {
      storage.setMode(directory, entry.permissions().mode() | GROUP_BITS);
    }
  }

  private FileStatus findTemplate(String path, boolean isDirectory) {
    LocatedStatus file = oldOutput.files().get(path);
    FileStatus template = file != null ? file.status() : oldOutput.directories().get(path);
    for (String ancestor = path; template == null && !ancestor.isEmpty(); ) {
      ancestor = getParentPrefix(ancestor);
      template = (isDirectory ? directoryTemplates : fileTemplates).get(ancestor);
    }
    return requireNonNullElse(template, oldRoot);
  }

  private void copyPermissions(FileStatus template, FileStatus entry) throws StorageException {
    Permissions expected = template.permissions();
    int mode = expected.mode();
    List<String> acl = readAcl(storage, template);
    if (!entry.isDirectory()) {
      mode &= template.isDirectory() ? 0666 : 0777;
      acl = acl.stream().filter(element -> !isDefaultElement(element)).toList();
    }
    boolean hasSameAcl = acl.equals(readAcl(storage, entry));
    boolean hasSameGroup = tryCopyOwner(expected, entry);
    try {
      if (!hasSameAcl) {
        storage.setAcl(entry.path(), acl);
      }
      if (!hasSameAcl || mode != entry.permissions().mode()) {
        storage.setMode(entry.path(), mode);
      }
    } catch (StorageUnavailableException | PathNotFoundException e) {
      throw e;
    } catch (StorageException e) {
      // The tasks' user owns the file. That is harmless if nobody who can reach it gains access.
      int gainedBits = (entry.permissions().mode() & ~mode) | (hasSameAcl ? 0 : GROUP_BITS);
      if (entry.isDirectory()
          || (gainedBits & selectClasses(oldRoot.permissions().mode(), 0011)) != 0) {
        throw new StorageException(
            "Cannot keep the permissions of " + template.path() + ": " + e.getMessage(), e);
      }
    }
    if (!hasSameGroup && (!acl.isEmpty() || (mode & GROUP_BITS) >> 3 != (mode & OTHER_BITS))) {
      throw new StorageException(
          "Cannot keep the group %s of %s: user %s cannot assign it"
              .formatted(expected.group(), template.path(), entry.permissions().owner()));
    }
  }

  /**
   * Copies the owner and the group, or else the group alone. Returns whether {@code entry} has that
   * group.
   */
  private boolean tryCopyOwner(Permissions expected, FileStatus entry) throws StorageException {
    Permissions actual = entry.permissions();
    for (String owner : new LinkedHashSet<>(List.of(expected.owner(), actual.owner()))) {
      try {
        if (!owner.equals(actual.owner()) || !expected.group().equals(actual.group())) {
          storage.setOwner(entry.path(), owner, expected.group());
        }
        return true;
      } catch (StorageUnavailableException | PathNotFoundException e) {
        throw e;
      } catch (StorageException _) {
        // This user is not a superuser, or not in the group.
      }
    }
    return false;
  }

  /**
   * Returns all bits of the group class and of the other class, each if {@code mode} has one of
   * {@code bits} in it.
   */
  private static int selectClasses(int mode, int bits) {
    return ((mode & bits & GROUP_BITS) == 0 ? 0 : GROUP_BITS)
        | ((mode & bits & OTHER_BITS) == 0 ? 0 : OTHER_BITS);
  }

  private static List<Map.Entry<String, FileStatus>> listEntries(
      FileStatus root, OutputListing listing) {
    List<Map.Entry<String, FileStatus>> entries = new ArrayList<>(listing.directories().entrySet());
    listing.files().forEach((path, file) -> entries.add(Map.entry(path, file.status())));
    entries.add(Map.entry("", root)); // Last, so that its sync covers the others in a journal.
    return entries;
  }

  private static List<String> readAcl(FileSystem storage, FileStatus entry)
      throws StorageException {
    return entry.permissions().mayHaveAcl() ? storage.readAcl(entry.path()) : List.of();
  }

  private static boolean hasDefaultAcl(FileSystem storage, FileStatus directory)
      throws StorageException {
    return readAcl(storage, directory).stream().anyMatch(OutputPermissions::isDefaultElement);
  }

  private static boolean isDefaultElement(String aclElement) {
    return aclElement.startsWith("default:");
  }

  private static void addTemplate(
      Map<String, FileStatus> templates, String path, FileStatus entry) {
    for (String ancestor = path; !ancestor.isEmpty(); ) {
      ancestor = getParentPrefix(ancestor);
      templates.merge(ancestor, entry, MORE_RESTRICTIVE);
    }
  }

  /** Returns "a/" for "a/b" and for "a/b/", and "" for "a/". */
  private static String getParentPrefix(String path) {
    return path.substring(0, path.lastIndexOf('/', path.length() - 2) + 1);
  }
}
