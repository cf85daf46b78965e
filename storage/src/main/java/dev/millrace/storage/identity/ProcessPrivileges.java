package dev.millrace.storage.identity;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.millrace.storage.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** Uses and gives up the privileges of this process. */
public final class ProcessPrivileges {
  private static final int PR_SET_DUMPABLE = 4;

  // The format of an access ACL as an extended attribute; see linux/posix_acl_xattr.h.
  private static final int ACL_VERSION = 2;
  private static final int ACL_USER_OBJ = 0x01;
  private static final int ACL_USER = 0x02;
  private static final int ACL_GROUP_OBJ = 0x04;
  private static final int ACL_MASK = 0x10;
  private static final int ACL_OTHER = 0x20;
  private static final int ACL_NO_ID = -1;
  private static final int READ_WRITE_SEARCH = 7;
  private static final int READ_SEARCH = 5;

  private ProcessPrivileges() {}

  public static boolean isRoot() {
    return Libc.callFunction("geteuid") == 0;
  }

  /**
   * Irreversibly gives every thread of this root process the identity of {@code account}. The C
   * library's wrappers apply each change to all threads; see nptl(7).
   */
  public static void becomeUser(OsAccount account) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment groupIds = allocateGroupIds(arena, account);
      Libc.callChecked("setgroups", account.groupIds().size(), groupIds.address());
    }
    Libc.callChecked("setresgid", account.groupId(), account.groupId(), account.groupId());
    Libc.callChecked("setresuid", account.userId(), account.userId(), account.userId());
    if (Libc.callFunction("setuid", 0) == 0) {
      throw new IOException("the process could regain root after becoming " + account.name());
    }
  }

  /** Disables ptrace, core dumps and access to /proc/PID/mem and /proc/PID/fd; see prctl(2). */
  public static void denyInspection() throws IOException {
    Libc.callChecked("prctl", PR_SET_DUMPABLE, 0);
  }

  /** Lets {@code account} list and enter {@code directory}, and nobody else but its owner. */
  public static void shareDirectory(Path directory, OsAccount account) throws IOException {
    int[][] entries = {
      {ACL_USER_OBJ, READ_WRITE_SEARCH, ACL_NO_ID},
      {ACL_USER, READ_SEARCH, account.userId()},
      {ACL_GROUP_OBJ, 0, ACL_NO_ID},
      {ACL_MASK, READ_SEARCH, ACL_NO_ID},
      {ACL_OTHER, 0, ACL_NO_ID}
    };
    ByteBuffer acl = ByteBuffer.allocate(Integer.BYTES + entries.length * Long.BYTES);
    acl.order(ByteOrder.LITTLE_ENDIAN).putInt(ACL_VERSION);
    for (int[] entry : entries) {
      acl.putShort((short) entry[0]).putShort((short) entry[1]).putInt(entry[2]);
    }
    try (Arena arena = Arena.ofConfined()) {
      Libc.callChecked(
          "lsetxattr",
          arena.allocateFrom(directory.toString()).address(),
          arena.allocateFrom("system.posix_acl_access").address(),
          arena.allocateFrom(JAVA_BYTE, acl.array()).address(),
          acl.capacity());
    } catch (IOException e) {
      throw new IOException("cannot set a POSIX ACL on " + directory + ": " + e.getMessage(), e);
    }
  }

  static MemorySegment allocateGroupIds(Arena arena, OsAccount account) {
    return arena.allocateFrom(JAVA_INT, account.groupIds().stream().mapToInt(id -> id).toArray());
  }
}
