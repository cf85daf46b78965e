package dev.millrace.table.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.file.MountLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogMarkerTest {
  @TempDir Path directory;
  @TempDir Path markerDirectory;

  @BeforeEach
  void writeMarker() throws IOException {
    createMarker("keys", "state").writeIfAbsent();
  }

  @Test
  void refusesANewLogUntilTheNamedFileIsDeleted() throws IOException {
    LogMarker marker = createMarker("keys", "state");
    try (Stream<Path> files = Files.list(markerDirectory)) {
      Path file = files.findFirst().orElseThrow();
      assertThatThrownBy(marker::requireNewStateDirectory)
          .isInstanceOf(StorageUnavailableException.class)
          .hasMessageEndingWith("delete " + file);
      Files.delete(file);
    }
    assertThatCode(marker::requireNewStateDirectory).doesNotThrowAnyException();
  }

  /** A cleaner deletes the files whose access and modification times are older than its limit. */
  @Test
  void markerInTheTemporaryDirectoryDoesNotAge() throws IOException {
    try (Stream<Path> files = Files.list(markerDirectory)) {
      var times = Files.readAttributes(files.findFirst().orElseThrow(), BasicFileAttributes.class);
      Instant limit = Instant.now().plus(Duration.ofDays(365));

      assertThat(times.lastModifiedTime().toInstant()).isAfter(limit);
      assertThat(times.lastAccessTime().toInstant()).isAfter(limit);
    }
  }

  @Test
  void allowsANewLogOfAnotherClusterOrAtAnotherPath() throws IOException {
    assertThatCode(createMarker("other-keys", "state")::requireNewStateDirectory)
        .doesNotThrowAnyException();
    assertThatCode(createMarker("keys", "other-state")::requireNewStateDirectory)
        .doesNotThrowAnyException();
  }

  @Test
  void refusesANewLogOnABareMountPointUnlessTheKeysAreThereToo() throws IOException {
    Path mountPoint = directory.resolve("volume");
    MountLookup mounts = path -> Optional.of(mountPoint).filter(Path.of(path.path())::startsWith);

    assertThatThrownBy(() -> createMarker("keys", "volume/state").requireNewStateDirectory(mounts))
        .hasMessageContaining("is in /etc/fstab but is not mounted");
    createMarker("volume/keys", "volume/state").requireNewStateDirectory(mounts);
  }

  private LogMarker createMarker(String keyDirectoryName, String stateDirectoryName)
      throws IOException {
    ClusterKeys.generateSecretIfAbsent(directory.resolve(keyDirectoryName));
    return new LogMarker(
        StoragePath.of(directory.resolve(stateDirectoryName)),
        ClusterKeys.load(directory.resolve(keyDirectoryName)),
        List.of(directory.resolve("absent"), markerDirectory));
  }
}
