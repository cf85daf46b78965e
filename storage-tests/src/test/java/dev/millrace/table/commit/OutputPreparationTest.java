package dev.millrace.table.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.identity.FileImpersonation;
import dev.millrace.table.layout.StagingLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An output that cannot be committed is refused by its own path, and nothing is left behind. */
class OutputPreparationTest {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final FileSystem storage = new FileStorage();
  @TempDir private Path directory;
  private FileSystem userStorage;
  private StoragePath parent;

  /** Runs in a mount namespace, in which {@code merged/bills} is in a lower layer of overlayfs. */
  static final class OverlayCheck {
    private OverlayCheck() {}

    public static void main(String[] arguments) {
      Path output = Path.of("merged/bills").toAbsolutePath();
      assertThatThrownBy(() -> prepareOverwrite(new FileStorage(), StoragePath.of(output)))
          .hasMessageContainingAll("Cannot overwrite file://" + output, "cross-device");
      assertThat(output.getParent().toFile().list()).containsExactly("bills");
    }
  }

  @BeforeEach
  void createParent() throws IOException {
    // This also loads the classes, which another user may be unable to read.
    StoragePath other = StoragePath.of(Files.createDirectory(directory.resolve("other=1")));
    OutputPreparation.deleteStagingRoot(storage, prepareOverwrite(storage, other).getRoot());

    userStorage = IS_ROOT ? new FileImpersonation("nobody", 0).applyTo(storage) : storage;
    storage.setMode(StoragePath.of(directory), 0777);
    parent = StoragePath.of(directory.resolve("parent"));
    userStorage.createDirectory(parent);
  }

  @ParameterizedTest
  @CsvSource({
    "bills, 333, Cannot create",
    "new/bills, 333, Cannot create",
    "bills, 555, Cannot create",
    "day=1, 333, Cannot write the partition"
  })
  void refusesAParentThatIsNotReadableAndWritable(String name, String mode, String message)
      throws IOException {
    storage.setMode(parent, Integer.parseInt(mode, 8));
    assertRefused(parent.resolve(name), message, "Permission denied");
    assertThat(storage.listDirectory(parent)).isEmpty();
  }

  @Test
  void refusesAPartitionOfAReadOnlyTable() throws IOException {
    userStorage.createDirectory(parent.resolve("day=1"));
    storage.setMode(parent, 0555);
    assertRefused(parent.resolve("day=1/hour=1"), "Cannot write the partition", "its table");
    assertThat(storage.listDirectory(parent.resolve("day=1"))).isEmpty();
  }

  @Test
  void acceptsAPartitionAfterEitherRemedyOfTheRefusal() throws IOException {
    StoragePath output = parent.resolve("team=ads/dt=1");
    userStorage.createDirectory(output.getParent());
    userStorage.createDirectory(parent.resolve("ads"));
    storage.setMode(parent, 0555);
    assertThatThrownBy(() -> prepareOverwrite(userStorage, output))
        .hasMessageContaining(
            "read and write access to its table %s; grant that, or choose directory names without =",
            parent);

    assertThat(storage.exists(prepareOverwrite(userStorage, parent.resolve("ads/dt=1")).getRoot()))
        .isTrue();
    storage.setMode(parent, 0755);
    assertThat(storage.exists(prepareOverwrite(userStorage, output).getRoot())).isTrue();
  }

  @Test
  void refusesAReadOnlyOutput() throws IOException {
    StoragePath output = createOutput(userStorage, 0555);
    assertRefused(output, "Cannot overwrite", "Permission denied");
    assertHoldsOnly(output);
  }

  @Test
  void refusesAnotherUsersOutputInAStickyParent() throws IOException {
    assumeTrue(IS_ROOT);
    StoragePath output = createOutput(storage, 0777);
    storage.setOwner(parent, "0", "0");
    storage.setMode(parent, 01777);
    assertRefused(output, "Cannot overwrite", "Operation not permitted");
    assertHoldsOnly(output);
  }

  @Test
  void refusesAnOutputWhoseGroupItsUserCannotAssign() throws IOException {
    assumeTrue(IS_ROOT);
    StoragePath output = createOutput(userStorage, 0750);
    storage.setOwner(output, storage.getStatus(output).permissions().owner(), "0");
    assertRefused(output, "Cannot overwrite", "Cannot keep the group");
    assertHoldsOnly(output);
  }

  @Test
  void leavesAnOutputThatItAcceptsUnchanged() throws IOException {
    StoragePath output = createOutput(userStorage, 0750);
    FileStatus before = storage.getStatus(output);

    OutputPreparation.deleteStagingRoot(
        userStorage, prepareOverwrite(userStorage, output).getRoot());

    assertThat(storage.getStatus(output)).isEqualTo(before);
    assertHoldsOnly(output);
  }

  @Test
  void refusesAnOutputInALowerLayerOfOverlayfs() throws Exception {
    String mount =
        "mount -t tmpfs none layers && cd layers && mkdir -p lower/bills upper work merged"
            + " && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work,userxattr none merged";
    Files.createDirectory(directory.resolve("layers"));
    assumeTrue(runInNamespace(mount) == 0, "no overlayfs in a mount namespace");

    int exitCode = runInNamespace(mount + " && \"$0/bin/java\" -cp \"$1\" \"$2\"");

    assertThat(exitCode).as("%s", Files.readString(directory.resolve("log"))).isZero();
  }

  private int runInNamespace(String script) throws Exception {
    return new ProcessBuilder(
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            script,
            System.getProperty("java.home"),
            System.getProperty("java.class.path"),
            OverlayCheck.class.getName())
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start()
        .waitFor();
  }

  private StoragePath createOutput(FileSystem owner, int mode) throws StorageException {
    StoragePath output = parent.resolve("bills");
    owner.createDirectory(output);
    storage.publishFile(output.resolve("part-00000"), new byte[1]);
    storage.setMode(output, mode);
    return output;
  }

  private void assertRefused(StoragePath output, String action, String cause) throws IOException {
    assertThatThrownBy(() -> prepareOverwrite(userStorage, output))
        .hasMessageContainingAll(action + " " + output, cause)
        .hasMessageNotContaining(".millrace-");
    storage.setMode(parent, 0755);
  }

  private void assertHoldsOnly(StoragePath output) throws StorageException {
    assertThat(storage.listDirectory(parent)).extracting(FileStatus::path).containsExactly(output);
    assertThat(storage.readFile(output.resolve("part-00000"))).hasSize(1);
  }

  static StagingLayout prepareOverwrite(FileSystem client, StoragePath output)
      throws StorageException {
    var layout = new StagingLayout(output, UUID.randomUUID());
    new OutputPreparation(client, layout, OutputCommit.Overwrite.ALL, Map.of())
        .createStagingRoot(0022, /* tasksRunAsOwner= */ true);
    return layout;
  }
}
