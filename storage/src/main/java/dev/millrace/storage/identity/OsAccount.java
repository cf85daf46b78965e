package dev.millrace.storage.identity;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.millrace.storage.Libc;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageUnavailableException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** An account in this machine's user database. IDs are unsigned. */
public record OsAccount(
    String name, int userId, int groupId, List<Integer> groupIds, String homeDirectory) {
  // The layout of struct passwd; see getpwnam(3).
  private static final int ENTRY_BYTES = 48;
  private static final int USER_ID_OFFSET = 16;
  private static final int GROUP_ID_OFFSET = 20;
  private static final int HOME_DIRECTORY_OFFSET = 32;
  private static final int TEXT_BUFFER_BYTES = 16 << 10;

  /** The account is absent, or is a system account. */
  public static final class RefusedException extends StorageException {
    RefusedException(String message) {
      super(message);
    }
  }

  /**
   * Looks up the account under which a user's jobs run.
   *
   * @throws RefusedException if it is absent, or its ID is below {@code minUserId}
   */
  public static OsAccount lookUp(String name, int minUserId) throws StorageException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment nativeName = arena.allocateFrom(name);
      MemorySegment entry = arena.allocate(ENTRY_BYTES, Long.BYTES);
      MemorySegment text = arena.allocate(TEXT_BUFFER_BYTES);
      MemorySegment result = arena.allocate(ADDRESS);
      int errno =
          Libc.callFunction(
              "getpwnam_r",
              nativeName.address(),
              entry.address(),
              text.address(),
              text.byteSize(),
              result.address());
      if (errno != 0) {
        throw new StorageUnavailableException(
            "Cannot look up the OS account " + name + ": errno " + errno, null);
      }
      if (result.get(ADDRESS, 0).address() == 0) {
        throw new RefusedException("User " + name + " has no OS account");
      }
      int userId = entry.get(JAVA_INT, USER_ID_OFFSET);
      if (Integer.toUnsignedLong(userId) < minUserId) {
        throw new RefusedException(
            "The OS account %s has the ID %d, which is below security.min-user-id=%d"
                .formatted(name, userId, minUserId));
      }
      int groupId = entry.get(JAVA_INT, GROUP_ID_OFFSET);
      return new OsAccount(
          name,
          userId,
          groupId,
          listGroupIds(arena, nativeName, groupId),
          readString(entry.get(ADDRESS, HOME_DIRECTORY_OFFSET)));
    }
  }

  private static List<Integer> listGroupIds(Arena arena, MemorySegment name, int groupId) {
    MemorySegment count = arena.allocateFrom(JAVA_INT, 64);
    while (true) {
      MemorySegment ids = arena.allocate(JAVA_INT, count.get(JAVA_INT, 0));
      // If the array is too short, the call fails and stores the required length in count.
      if (Libc.callFunction("getgrouplist", name.address(), groupId, ids.address(), count.address())
          >= 0) {
        return ids.elements(JAVA_INT)
            .limit(count.get(JAVA_INT, 0))
            .map(id -> id.get(JAVA_INT, 0))
            .toList();
      }
    }
  }

  @SuppressWarnings("restricted")
  private static String readString(MemorySegment pointer) {
    return pointer.reinterpret(Long.MAX_VALUE).getString(0);
  }
}
