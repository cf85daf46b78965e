package dev.millrace.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads Linux's {@code /proc}. Where it is absent, or a process has ended, results are empty. */
public final class ProcFiles {
  // Indexes of the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int SESSION_INDEX = 3;
  private static final Pattern PRIVATE_MEMORY =
      Pattern.compile("(?:Pss_Anon|Pss_Shmem|SwapPss): +([0-9]+) kB");

  private static final Pattern RESIDENT_MEMORY =
      Pattern.compile("(?:RssAnon|RssShmem|VmSwap):\\s+([0-9]+) kB");

  private static final int MAX_HEAD_BYTES = 2048;

  private ProcFiles() {}

  /** Returns whether a signal or a debugger has suspended the process. */
  public static boolean isSuspended(long pid) {
    return readStatFields(pid)
        .filter(fields -> fields[STATE_INDEX].equalsIgnoreCase("T"))
        .isPresent();
  }

  /** Returns the IDs of this process's threads whose names contain {@code namePart}. */
  public static List<Long> listOwnThreads(String namePart) {
    return listIds(
        "/proc/self/task", id -> readFile("self/task/" + id + "/comm", 16).contains(namePart));
  }

  /** Returns whether a thread of this process is running or waiting for a processor. */
  public static boolean isOwnThreadRunnable(long threadId) {
    return readFile("self/task/" + threadId + "/stat", 64).contains(") R ");
  }

  /** Returns the live processes of a session. The cost grows with the machine's process count. */
  public static List<Long> listSession(long sessionId) {
    return listProcesses(pid -> isInSession(pid, sessionId));
  }

  /** Like {@link #listSession}, and adds those whose soft RLIMIT_LOCKS is {@code lockLimit}. */
  public static List<Long> listSessionOrMarked(long sessionId, long lockLimit) {
    Pattern marker = Pattern.compile("\nMax file locks +" + lockLimit + " ");
    return listProcesses(
        pid -> isInSession(pid, sessionId) || marker.matcher(readFile(pid, "limits")).find());
  }

  /** Returns the processes that were started with {@code name=value} in their environment. */
  public static List<Long> listByVariable(String name, String value) {
    String entry = "\0" + name + "=" + value + "\0";
    return listProcesses(
        pid -> ("\0" + readFile(pid + "/environ", Integer.MAX_VALUE)).contains(entry));
  }

  /** Returns the memory that no file backs. Pages that forked processes share count once in all. */
  public static long readAnonymousBytes(long pid) {
    return sumBytes(PRIVATE_MEMORY, readFile(pid, "smaps_rollup"));
  }

  /** Like {@link #readAnonymousBytes} for this process, without a walk of its page tables. */
  public static long readOwnAnonymousBytes() {
    return sumBytes(RESIDENT_MEMORY, readFile("self/status", 16 * MAX_HEAD_BYTES));
  }

  private static long sumBytes(Pattern kibibyteField, String text) {
    return kibibyteField
        .matcher(text)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)) << 10)
        .sum();
  }

  private static List<Long> listProcesses(Predicate<Long> filter) {
    return listIds("/proc", filter);
  }

  private static List<Long> listIds(String directory, Predicate<Long> filter) {
    String[] names = new File(directory).list();
    return Arrays.stream(names == null ? new String[0] : names)
        .filter(name -> Character.isDigit(name.charAt(0)))
        .map(Long::valueOf)
        .filter(filter)
        .toList();
  }

  private static boolean isInSession(long pid, long sessionId) {
    return readStatFields(pid)
        .filter(
            fields ->
                fields[SESSION_INDEX].equals(Long.toString(sessionId))
                    && !fields[STATE_INDEX].equals("Z"))
        .isPresent();
  }

  private static Optional<String[]> readStatFields(long pid) {
    String text = readFile(pid, "stat");
    int nameEnd = text.lastIndexOf(") ");
    return nameEnd < 0
        ? Optional.empty()
        : Optional.of(text.substring(nameEnd + 2).split(" ", SESSION_INDEX + 2));
  }

  private static String readFile(long pid, String name) {
    return readFile(pid + "/" + name, MAX_HEAD_BYTES);
  }

  private static String readFile(String name, int maxBytes) {
    try (InputStream input = new FileInputStream("/proc/" + name)) {
      return new String(input.readNBytes(maxBytes), ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
