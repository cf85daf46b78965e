package dev.millrace.storage.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the mounts of this process, in the format of proc_pid_mountinfo(5). */
final class LocalMounts {
  private static final int MOUNT_POINT_FIELD = 4;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  private LocalMounts() {}

  /** Returns the type and the mount point of the file system of a canonical {@code path}. */
  static Optional<String> findMount(Path path) throws IOException {
    return findMount(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8), path);
  }

  static Optional<String> findMount(String mountInfo, Path path) {
    // Of the mounts at one mount point, the last is on top.
    NavigableMap<Integer, String> mountsByLength = new TreeMap<>();
    for (String line : mountInfo.split("\n", -1)) {
      List<String> fields = List.of(line.split(" ", -1));
      if (fields.size() > MOUNT_POINT_FIELD) {
        String mountPoint =
            OCTAL_ESCAPE
                .matcher(fields.get(MOUNT_POINT_FIELD))
                .replaceAll(
                    escape ->
                        Matcher.quoteReplacement(
                            Character.toString(Integer.parseInt(escape.group(1), 8))));
        if (mountPoint.equals("/") || (path + "/").startsWith(mountPoint + "/")) {
          mountsByLength.put(
              mountPoint.length(), fields.get(fields.indexOf("-") + 1) + " at " + mountPoint);
        }
      }
    }
    return Optional.ofNullable(mountsByLength.lastEntry()).map(Map.Entry::getValue);
  }
}
