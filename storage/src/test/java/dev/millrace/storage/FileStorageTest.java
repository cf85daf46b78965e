package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStorageTest extends StorageContract {
  @TempDir Path directory;

  @BeforeEach
  void createStorage() throws IOException {
    storage = new RoutingStorage();
    root = StoragePath.of(directory.toRealPath());
  }

  @Test
  void followsSymbolicLinksOnceAndSurvivesCycles() throws IOException {
    writeFile("data/a", "x");
    Files.createSymbolicLink(directory.resolve("alias"), Path.of("data/a"));
    Files.createSymbolicLink(directory.resolve("data/cycle"), directory);
    assertThat(pinNames(root)).containsExactly("data/a");
    storage.deleteRecursively(root.resolve("data/cycle"));
    assertThat(directory.resolve("data/a")).exists();
  }

  @Test
  void parentOfALinkIsTheParentOfItsTarget() throws IOException {
    StoragePath expected = writeFile("a/input", "x");
    Files.createSymbolicLink(
        directory.resolve("link"), Files.createDirectory(directory.resolve("a/b")));
    assertThat(StoragePath.parse(directory + "/link/../input")).isEqualTo(expected);
  }

  @Test
  void needsNoHadoopClass() throws Exception {
    URL[] classPath = {Storage.class.getProtectionDomain().getCodeSource().getLocation()};
    try (URLClassLoader loader =
        new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
      Class<?> storageClass = loader.loadClass(RoutingStorage.class.getName());
      Class<?> pathClass = loader.loadClass(StoragePath.class.getName());
      Object path = pathClass.getMethod("of", Path.class).invoke(null, directory);
      assertThat(
              storageClass
                  .getMethod("exists", pathClass)
                  .invoke(storageClass.getConstructor().newInstance(), path))
          .isEqualTo(true);
    }
  }

  @Test
  void refusesADanglingSymbolicLink() throws IOException {
    writeFile("a", "x");
    Files.createSymbolicLink(directory.resolve("b"), Path.of("missing"));
    assertThatThrownBy(() -> pinNames(root)).hasMessageContaining("dangling");
  }

  @Test
  void resolvesLinksInAPathThatDoesNotExist() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("alias"), Files.createDirectory(directory.resolve("real")));
    assertThat(storage.resolveCanonicalPath(root.resolve("alias/new/output")))
        .isEqualTo(root.resolve("real/new/output"));
  }
}
