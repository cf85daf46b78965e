package dev.millrace.worker.disk;

import dev.millrace.protocol.config.ConfigException;
import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.storage.file.LocalTrees;
import dev.millrace.storage.identity.FileImpersonation;
import dev.millrace.storage.identity.Impersonation;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.storage.identity.ProcessPrivileges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * The permissions in the data directory of a worker that runs as root and isolates users.
 *
 * <p>A job's directory belongs to root, and only its submitter can enter it. That user can change
 * the entries of its task directory alone, in which the worker never opens a file.
 */
public record UserDirectories(int minUserId) {

  /**
   * Checks that tasks can reach {@code roots} and the programs, and that only root can change them.
   */
  public static UserDirectories open(List<Path> roots, int minUserId, List<Path> programPaths)
      throws IOException {
    String setting = ConfigKeys.ISOLATE_USERS.name() + "=true";
    if (!ProcessPrivileges.isRoot()) {
      throw new ConfigException(setting + " requires a worker that starts as root");
    }
    for (Path root : roots) {
      if (!Files.getAttribute(root, "unix:uid").equals(0)) {
        throw new ConfigException(setting + " requires that root owns " + root + "; delete it");
      }
      openSharedDirectories(root);
      requireSearchable(root);
    }
    for (Path path : programPaths) {
      requireSearchable(path);
    }
    return new UserDirectories(minUserId);
  }

  public Impersonation impersonateUser(String user) {
    return new FileImpersonation(user, minUserId);
  }

  /** Opens an installed job's directory to {@code user}, and returns that user's account. */
  public OsAccount shareJob(JobPaths job, String user) throws IOException {
    OsAccount account = OsAccount.lookUp(user, minUserId);
    openSharedDirectories(job.getDataDirectory());
    setMode(job.getArtifactDirectory(), "rwxr-xr-x");
    for (Path artifact : LocalTrees.listEntries(job.getArtifactDirectory())) {
      setOwner(artifact, account);
    }
    setOwner(job.getTaskDirectory(), account);
    ProcessPrivileges.shareDirectory(job.directory(), account);
    return account;
  }

  /** Returns whether {@code file} is one that {@code account} wrote, and not a link to another. */
  public static boolean isOwnFile(Path file, OsAccount account) throws IOException {
    var attributes =
        Files.readAttributes(file, "unix:isRegularFile,uid", LinkOption.NOFOLLOW_LINKS);
    return Boolean.TRUE.equals(attributes.get("isRegularFile"))
        && Integer.valueOf(account.userId()).equals(attributes.get("uid"));
  }

  public static void setOwner(Path path, OsAccount account) throws IOException {
    Files.setAttribute(path, "unix:uid", account.userId(), LinkOption.NOFOLLOW_LINKS);
    Files.setAttribute(path, "unix:gid", account.groupId(), LinkOption.NOFOLLOW_LINKS);
  }

  /** Lets users pass through the directories above their own, but not list them. */
  private static void openSharedDirectories(Path root) throws IOException {
    for (Path directory :
        List.of(root, JobPaths.getJobsDirectory(root), DataDirectory.getTemporaryDirectory(root))) {
      setMode(Files.createDirectories(directory), "rwx--x--x");
    }
  }

  private static void setMode(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private static void requireSearchable(Path path) throws IOException {
    for (Path entry = path.toRealPath(); entry != null; entry = entry.getParent()) {
      if (!Files.getPosixFilePermissions(entry)
          .contains(
              Files.isDirectory(entry)
                  ? PosixFilePermission.OTHERS_EXECUTE
                  : PosixFilePermission.OTHERS_READ)) {
        throw new ConfigException(
            "tasks of other OS users cannot reach %s, because the mode of %s excludes them"
                .formatted(path, entry));
      }
    }
  }
}
