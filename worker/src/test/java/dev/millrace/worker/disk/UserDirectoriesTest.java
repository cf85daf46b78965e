package dev.millrace.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.storage.identity.OsAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserDirectoriesTest {
  @Test
  void acceptsOnlyRegularFileOfTheUser(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), file);
    int userId = (int) Files.getAttribute(file, "unix:uid");

    assertThat(UserDirectories.isOwnFile(file, createAccount(userId))).isTrue();
    assertThat(UserDirectories.isOwnFile(file, createAccount(userId + 1))).isFalse();
    assertThat(UserDirectories.isOwnFile(link, createAccount(userId))).isFalse();
    assertThat(UserDirectories.isOwnFile(directory, createAccount(userId))).isFalse();
  }

  private static OsAccount createAccount(int userId) {
    return new OsAccount("user", userId, userId, List.of(), "/nonexistent");
  }
}
