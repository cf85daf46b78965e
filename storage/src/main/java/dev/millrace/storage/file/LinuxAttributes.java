package dev.millrace.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.millrace.storage.Libc;
import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NoSuchElementException;

/** The attributes of a file that the JDK does not expose. Other systems than Linux report none. */
final class LinuxAttributes {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final String ACL_ATTRIBUTE_PREFIX = "system.posix_acl_";
  private static final int XATTR_SIZE_MAX = 64 << 10;
  private static final long FS_IOC_GETFLAGS = 0x80086601L;
  private static final int FS_ENCRYPT_FL = 0x800;
  private static final int O_RDONLY_CLOEXEC = 02000000;
  private static final int AT_FDCWD = -100;
  private static final int AT_EACCESS = 0x200;
  private static final int STATX_BYTES = 256;
  private static final int STATX_ATTRIBUTES_OFFSET = 8;
  private static final int STATX_ATTR_MOUNT_ROOT = 0x2000;
  private static final int S_ISVTX = 01000;
  private static final int RWX_OK = 7;
  private static final int ENOENT = 2;
  private static final int ENODATA = 61;
  private static final int ENOTSUP = 95;

  private LinuxAttributes() {}

  /** Returns {@code access:HEX} and {@code default:HEX} for the POSIX ACLs that exist. */
  static List<String> readAcl(String path) throws IOException {
    List<String> acl = new ArrayList<>();
    for (String scope : IS_LINUX ? List.of("access", "default") : List.<String>of()) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment value = arena.allocate(XATTR_SIZE_MAX);
        int length = callAclFunction("getxattr", path, scope, value);
        acl.add(
            scope + ":" + HexFormat.of().formatHex(value.asSlice(0, length).toArray(JAVA_BYTE)));
      } catch (Libc.ErrnoException e) {
        if (e.getErrno() != ENODATA && e.getErrno() != ENOTSUP) {
          throw translateErrno(path, e);
        }
      }
    }
    return acl;
  }

  static void setAcl(String path, List<String> acl) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      for (String element : readAcl(path)) {
        String scope = element.split(":", 2)[0];
        if (acl.stream().noneMatch(kept -> kept.startsWith(scope))) {
          callAclFunction("removexattr", path, scope, MemorySegment.NULL);
        }
      }
      for (String element : acl) {
        String[] fields = element.split(":", 2);
        callAclFunction(
            "setxattr",
            path,
            fields[0],
            arena.allocateFrom(JAVA_BYTE, HexFormat.of().parseHex(fields[1])));
      }
    } catch (Libc.ErrnoException e) {
      throw translateErrno(path, e);
    }
  }

  /** Returns whether {@code directory} has an fscrypt policy. */
  static boolean isEncrypted(String directory) throws IOException {
    if (!IS_LINUX) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(JAVA_INT, 2);
      int descriptor =
          Libc.callChecked("open", arena.allocateFrom(directory).address(), O_RDONLY_CLOEXEC);
      // On a file system without inode flags the call fails and leaves them 0.
      Libc.callFunction("ioctl", descriptor, FS_IOC_GETFLAGS, flags.address());
      Libc.callFunction("close", descriptor);
      return (flags.get(JAVA_INT, 0) & FS_ENCRYPT_FL) != 0;
    } catch (Libc.ErrnoException e) {
      throw translateErrno(directory, e);
    }
  }

  /** Also recognizes a bind mount, which has its parent's st_dev. False before Linux 5.8. */
  static boolean isMountRoot(String path) {
    if (!IS_LINUX) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      // A failed call leaves the attributes 0.
      Libc.callFunction(
          "statx", AT_FDCWD, arena.allocateFrom(path).address(), 0, 0, status.address());
      return (status.get(JAVA_LONG, STATX_ATTRIBUTES_OFFSET) & STATX_ATTR_MOUNT_ROOT) != 0;
    } catch (NoSuchElementException _) {
      return false; // The C library has no statx.
    }
  }

  /**
   * Returns whether the calling thread may read, write and search {@code directory}. The JDK's
   * checks use the real user ID, and so ignore setfsuid(2).
   */
  static boolean isAccessible(Path directory) {
    if (!IS_LINUX) {
      return Files.isReadable(directory)
          && Files.isWritable(directory)
          && Files.isExecutable(directory);
    }
    try (Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom(directory.toString()).address();
      return Libc.callFunction("faccessat", AT_FDCWD, path, RWX_OK, AT_EACCESS) == 0;
    }
  }

  /** The deletion gives an owner the permissions that it lacks. */
  static boolean canDeleteEntries(Path directory) throws IOException {
    if (isOwnedByCaller(directory)) {
      return true;
    }
    boolean isSticky = ((int) Files.getAttribute(directory, "unix:mode") & S_ISVTX) != 0;
    if (IS_LINUX && isSticky && getFileSystemUserId() != 0) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
        for (Path entry : entries) {
          if (!isOwnedByCaller(entry)) {
            return false;
          }
        }
      }
    }
    return isAccessible(directory);
  }

  private static int getFileSystemUserId() {
    return Libc.callFunction(
        "setfsuid", -1); // With an invalid ID, it only returns the current one.
  }

  private static boolean isOwnedByCaller(Path path) throws IOException {
    return IS_LINUX && Files.getAttribute(path, "unix:uid").equals(getFileSystemUserId());
  }

  private static int callAclFunction(
      String function, String path, String scope, MemorySegment value) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return Libc.callChecked(
          function,
          arena.allocateFrom(path).address(),
          arena.allocateFrom(ACL_ATTRIBUTE_PREFIX + scope).address(),
          value.address(),
          value.byteSize());
    }
  }

  private static IOException translateErrno(String path, Libc.ErrnoException cause) {
    return cause.getErrno() == ENOENT
        ? new NoSuchFileException(path)
        : new StorageException(cause.getMessage() + ": " + path, cause);
  }
}
