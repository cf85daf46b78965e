package dev.millrace.engine.pipe;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.millrace.storage.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Learns from inotify(7) that a file was written, replaced or removed, even if that is undone
 * later. Its change time would show the same, but also moves at a {@code chmod} or a hard link. It
 * misses what is beyond the kernel's limits.
 */
final class WriteWatcher implements AutoCloseable {
  /** The watches come from a limit that all processes of the user share. */
  private static final int MAX_DIRECTORY_COUNT = 256;

  private static final int IN_NONBLOCK_CLOEXEC = 0x80800;
  private static final int IN_MODIFY_MOVE_OR_DELETE = 0x2C2;

  // The layout of struct inotify_event.
  private static final int NAME_LENGTH_OFFSET = 12;
  private static final int NAME_OFFSET = 16;

  private static final int BUFFER_BYTES = 64 << 10;

  private final Set<Path> files;
  private final Map<Integer, Path> directoriesByWatch = new HashMap<>();
  private int descriptor = Libc.callFunction("inotify_init1", IN_NONBLOCK_CLOEXEC);

  /** Watches those of {@code files} that are in the least deep directories. */
  WriteWatcher(Set<Path> files) {
    this.files = files;
    files.stream()
        .map(file -> file.resolve("..").normalize())
        .distinct()
        .sorted(Comparator.comparingInt(Path::getNameCount).thenComparing(Path::compareTo))
        .limit(MAX_DIRECTORY_COUNT)
        .forEach(this::addDirectory);
  }

  /** Returns a file that has changed since the previous call. */
  Optional<Path> takeChangedFile() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment events = arena.allocate(BUFFER_BYTES, Integer.BYTES);
      for (int length;
          (length = Libc.callFunction("read", descriptor, events.address(), BUFFER_BYTES)) > 0; ) {
        for (int offset = 0; offset < length; ) {
          int nameLength = events.get(JAVA_INT, offset + NAME_LENGTH_OFFSET);
          Path directory = directoriesByWatch.get(events.get(JAVA_INT, offset));
          if (directory != null && nameLength > 0) {
            Path file = directory.resolve(events.getString(offset + NAME_OFFSET));
            if (files.contains(file)) {
              return Optional.of(file);
            }
          }
          offset += NAME_OFFSET + nameLength;
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      Libc.callFunction("close", descriptor);
      descriptor = -1;
    }
  }

  private void addDirectory(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom(directory.toString()).address();
      int watch =
          Libc.callFunction("inotify_add_watch", descriptor, path, IN_MODIFY_MOVE_OR_DELETE);
      if (watch >= 0) {
        directoriesByWatch.put(watch, directory);
      }
    }
  }
}
