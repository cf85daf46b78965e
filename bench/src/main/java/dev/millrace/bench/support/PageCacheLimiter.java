package dev.millrace.bench.support;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Occupies a machine's memory until a given number of MiB is left to cache files that no process
 * has mapped. It follows the other processes' use, so that each engine gets the same page cache.
 */
public final class PageCacheLimiter {
  /** Above glibc's largest mmap threshold, so that a freed chunk returns to the kernel. */
  private static final long CHUNK_BYTES = 40 << 20;

  private static final int POLL_MILLIS = 20;

  private PageCacheLimiter() {}

  @SuppressWarnings("MustBeClosedChecker") // Each arena is closed when it leaves the deque.
  public static void main(String[] args) throws IOException, InterruptedException {
    long limitBytes = Long.parseLong(args[0]) << 20;
    Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
    Deque<Arena> chunks = new ArrayDeque<>();
    while (true) {
      List<String> lines = Files.readAllLines(Path.of("/proc/meminfo"));
      long excessBytes =
          parseBytes(lines, "MemAvailable:") - parseBytes(lines, "Mapped:") - limitBytes;
      if (excessBytes > CHUNK_BYTES) {
        chunks.push(Arena.ofConfined());
        chunks.element().allocate(CHUNK_BYTES).fill((byte) 1);
      } else if (excessBytes < -CHUNK_BYTES && !chunks.isEmpty()) {
        chunks.pop().close();
      } else {
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  private static long parseBytes(List<String> lines, String label) {
    String line =
        lines.stream().filter(candidate -> candidate.startsWith(label)).findFirst().orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", "")) << 10;
  }
}
