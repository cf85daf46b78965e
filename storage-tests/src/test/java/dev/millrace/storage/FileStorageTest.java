package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void keepsTheNamesOfSymbolicLinks() throws IOException {
    writeFile("volume/batch/a", "x");
    writeFile("volume/blob", "x");
    Files.createDirectory(directory.resolve("logs"));
    Files.createSymbolicLink(directory.resolve("logs/clicks"), Path.of("../volume/batch"));
    Files.createSymbolicLink(directory.resolve("logs/b.gz"), Path.of("../volume/blob"));
    Files.createSymbolicLink(directory.resolve("logs/cycle"), Path.of("."));
    assertThat(pinNames(root.resolve("logs"))).containsExactly("logs/b.gz", "logs/clicks/a");
    assertThat(pinNames(root.resolve("logs/**/?"))).containsExactly("logs/clicks/a");
    assertThat(pinNames(root)).containsExactly("volume/batch/a", "volume/blob");
  }

  @Test
  void doubleStarMatchesEveryDepth() throws IOException {
    for (String name : List.of("a.tsv", "x/b.tsv", "x/b.txt", "x/y/z/c.tsv", "x/_y/d.tsv")) {
      writeFile(name, "");
    }
    assertThat(pinNames(root.resolve("**/*.tsv")))
        .containsExactly("a.tsv", "x/b.tsv", "x/y/z/c.tsv");
    assertThat(pinNames(root.resolve("**/z/**/c.tsv"))).containsExactly("x/y/z/c.tsv");
    assertThat(pinNames(root.resolve("x/**"))).containsExactly("x/b.tsv", "x/b.txt", "x/y/z/c.tsv");
    assertThatThrownBy(() -> pinNames(root.resolve("**.tsv")))
        .hasMessageContaining("whole component");
  }

  @ParameterizedTest
  @ValueSource(strings = {"._COPYING_", ".tmp", ".tmp.gz", ".inprogress", ".inprogress.5f1c"})
  void refusesAnIncompleteFileUnlessItsSuffixIsNamed(String suffix) throws IOException {
    writeFile("a.tsv", "x");
    writeFile("b.tsv" + suffix, "x");
    for (String input : List.of("", "*", "**/b*")) {
      assertThatThrownBy(() -> pinNames(root.resolve(input)))
          .hasMessageContainingAll("b.tsv" + suffix, "incomplete");
    }
    assertThat(pinNames(root.resolve("*.tsv"))).containsExactly("a.tsv");
    assertThat(pinNames(root.resolve("*" + suffix))).containsExactly("b.tsv" + suffix);
  }

  @Test
  void refusesADirectoryThatIsBeingCopiedUnlessItIsNamed() throws IOException {
    writeFile("dt=1._COPYING_/a", "x");
    assertThatThrownBy(() -> pinNames(root.resolve("*/a"))).hasMessageContaining("incomplete");
    assertThat(pinNames(root.resolve("{dt=1._COPYING_}"))).hasSize(1);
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
    URL[] classPath = {FileSystem.class.getProtectionDomain().getCodeSource().getLocation()};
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

  /** ELOOP stands for any error of stat(2), such as a transient EIO. */
  @Test
  void reportsWhyItCannotTellWhetherAnExistingPathIsADirectory() throws IOException {
    Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

    assertThatThrownBy(() -> storage.createDirectory(root.resolve("loop")))
        .hasMessageContaining("Too many levels");
  }

  @Test
  void aReplacementKeepsTheAttributesOfItsDirectory() throws IOException {
    assumeTrue(Files.getFileStore(directory).supportsFileAttributeView("user"));
    commitFiles(0022, "part-00000");
    Files.setAttribute(directory.resolve("table"), "user:retention", new byte[] {7});
    Files.setAttribute(directory.resolve("table"), "user:empty", new byte[0]);

    commitFiles(0022, "part-00000");

    assertThat(Files.readAttributes(directory.resolve("table"), "user:*"))
        .containsEntry("retention", new byte[] {7})
        .containsKey("empty");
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

  @Override
  List<String> getExampleAcl() {
    // Version 2, and then the tag, permissions and ID of the owner, user 4001, group, mask and
    // others.
    String entries =
        "02000000"
            + "01000700ffffffff"
            + "02000500a10f0000"
            + "04000000ffffffff"
            + "10000500ffffffff"
            + "20000000ffffffff";
    return List.of("access:" + entries, "default:" + entries);
  }
}
