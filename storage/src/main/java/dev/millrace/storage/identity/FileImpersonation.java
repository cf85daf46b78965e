package dev.millrace.storage.identity;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.millrace.storage.Libc;
import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Gives the calling thread a user's file system IDs for the duration of a call; see setfsuid(2). It
 * needs CAP_SETUID and CAP_SETGID. The call must start no thread, which would inherit those IDs.
 */
public final class FileImpersonation implements Impersonation {
  private static final Duration ACCOUNT_CACHE_TIME = Duration.ofSeconds(10);
  private static final int INVALID_ID = -1;

  private final String user;
  private final int minUserId;
  private @Nullable OsAccount cachedAccount;
  private long lookupNanos;

  public FileImpersonation(String user, int minUserId) {
    this.user = user;
    this.minUserId = minUserId;
  }

  @Override
  public @Nullable Object callAsUser(Callable<@Nullable Object> call) throws Exception {
    if (Thread.currentThread().isVirtual()) {
      // Its carrier also runs other threads, and starts more carriers while it waits for a file.
      FutureTask<@Nullable Object> task = new FutureTask<>(() -> callAsUser(call));
      Thread.ofPlatform().daemon().start(task);
      try {
        return task.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof Exception cause ? cause : e;
      }
    }
    OsAccount account = getAccount();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ownGroupIds = arena.allocate(JAVA_INT, Libc.callChecked("getgroups", 0));
      Libc.callChecked("getgroups", countIds(ownGroupIds), ownGroupIds.address());
      if (!trySetThreadGroups(ProcessPrivileges.allocateGroupIds(arena, account))) {
        throw createPrivilegeError();
      }
      int ownGroupId = Libc.callFunction("setfsgid", account.groupId());
      int ownUserId = Libc.callFunction("setfsuid", account.userId());
      try {
        // These functions report no error, and return the current ID.
        if (Libc.callFunction("setfsuid", INVALID_ID) != account.userId()
            || Libc.callFunction("setfsgid", INVALID_ID) != account.groupId()) {
          throw createPrivilegeError();
        }
        return call.call();
      } finally {
        Libc.callFunction("setfsuid", ownUserId);
        Libc.callFunction("setfsgid", ownGroupId);
        trySetThreadGroups(ownGroupIds);
      }
    }
  }

  private synchronized OsAccount getAccount() throws StorageException {
    if (cachedAccount == null || System.nanoTime() - lookupNanos > ACCOUNT_CACHE_TIME.toNanos()) {
      cachedAccount = OsAccount.lookUp(user, minUserId);
      lookupNanos = System.nanoTime();
    }
    return cachedAccount;
  }

  private StorageException createPrivilegeError() {
    return new StorageException(
        "The coordinator needs CAP_SETUID and CAP_SETGID to reach file: paths as user "
            + user
            + "; see docs/operations.md");
  }

  /** Makes the system call itself, because the C library's setgroups changes every thread. */
  private static boolean trySetThreadGroups(MemorySegment groupIds) throws IOException {
    String architecture = System.getProperty("os.arch");
    int callNumber =
        switch (architecture) {
          case "amd64" -> 116;
          case "aarch64", "riscv64" -> 159;
          default -> throw new StorageException("Cannot change groups on " + architecture);
        };
    return Libc.callFunction("syscall", callNumber, countIds(groupIds), groupIds.address()) == 0;
  }

  private static long countIds(MemorySegment ids) {
    return ids.byteSize() / Integer.BYTES;
  }
}
