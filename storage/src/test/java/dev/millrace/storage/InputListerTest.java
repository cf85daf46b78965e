package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.millrace.storage.file.FileStorage;
import dev.millrace.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputListerTest {
  private Path directory;
  private Storage storage = new FileStorage();

  @BeforeEach
  void resolveDirectory(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.toRealPath();
  }

  @Test
  void findsAFileThatMovesIntoADirectoryThatWasAlreadyListed() throws IOException {
    createFiles("logs/archive/a", "logs/incoming/b");
    Path source = directory.resolve("logs/incoming/b");
    runAfterEachListing(
        "archive",
        () -> {
          if (Files.exists(source)) {
            Files.move(source, directory.resolve("logs/archive/b"));
          }
        });

    assertThat(listNames("logs")).containsExactly("logs/archive/a", "logs/archive/b");
  }

  @Test
  void acceptsADirectoryInWhichFilesKeepArriving() throws IOException {
    createFiles("logs/first");
    var fileCount = new AtomicInteger();
    runAfterEachListing("logs", () -> createFiles("logs/" + fileCount.incrementAndGet()));

    assertThat(listNames("logs")).contains("logs/first");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void acceptsOneDeletionWhileFilesKeepArriving(int deletionIndex) throws IOException {
    createFiles("logs/first", "logs/expired");
    var listingCount = new AtomicInteger();
    runAfterEachListing(
        "logs",
        () -> {
          createFiles("logs/" + listingCount.incrementAndGet());
          if (listingCount.get() == deletionIndex) {
            Files.delete(directory.resolve("logs/expired"));
          }
        });

    assertThat(listNames("logs")).contains("logs/first").doesNotContain("logs/expired");
  }

  @Test
  void refusesADirectoryInWhichFilesKeepBeingRenamed() throws IOException {
    createFiles("logs/0");
    var index = new AtomicInteger();
    runAfterEachListing(
        "logs",
        () ->
            Files.move(
                directory.resolve("logs/" + index.get()),
                directory.resolve("logs/" + index.incrementAndGet())));

    assertThatThrownBy(() -> listNames("logs")).hasMessageContaining("was renamed or deleted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/table", "data/table/*/*", "data/**/*.csv"})
  void prefersTheNameWithFewerLinksBelowALinkedRoot(String input) throws IOException {
    createFiles("disk/table/dt=7/events.csv");
    createLink("disk/table/current", "dt=7");
    createLink("disk/table/dt=7/alias.csv", "events.csv");
    createLink("data", "disk");

    assertThat(listNames(input)).containsExactly("data/table/dt=7/events.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "table/*/*"})
  void prefersAPartitionAmongLinksToOneDirectory(String input) throws IOException {
    createFiles("disk/events.csv");
    createLink("table/dt=7", "../disk");
    createLink("table/current", "dt=7");

    assertThat(listNames(input)).containsExactly("table/dt=7/events.csv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "logs/day-*/*.tsv",
        "logs/**/*.tsv",
        "logs/{day-1,day-2}/*.tsv",
        "*/{day-1,day-2}/a.tsv"
      })
  void refusesADanglingLinkInAnyComponentOfAGlob(String input) throws IOException {
    createFiles("logs/day-1/a.tsv");
    createLink("logs/day-2", "../unmounted/day-2");

    assertThatThrownBy(() -> listNames(input)).hasMessageContainingAll("dangling", "logs/day-2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs/*/*.tsv", "logs/**/*.tsv"})
  void ignoresEntriesThatCannotHoldAMatch(String input) throws IOException {
    createFiles("logs/day-1/a.tsv");
    createLink("logs/.lock", "missing");
    try (var socket = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      socket.bind(UnixDomainSocketAddress.of(directory.resolve("logs/socket")));
    }

    assertThat(listNames(input)).containsExactly("logs/day-1/a.tsv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "07.tmp",
        "08.inprogress",
        "dt=2027-01-07.tmp",
        "country=US.tmp",
        "beam-temp-events-0a1b2c3d4e5f11eeb9620242ac120002"
      })
  void refusesAStagingDirectoryUnlessAnInputNamesIt(String name) throws IOException {
    createFiles("x.tmp/country=US/a.json", "x.tmp/" + name + "/a.json");

    for (String input : List.of("x.tmp", "x.tmp/*", "x.tmp/*/a.json", "x.tmp/**/*.json")) {
      assertThatThrownBy(() -> listNames(input)).hasMessageContaining(name + " is incomplete");
    }
    assertThat(listNames("x.tmp/" + name + "/*")).hasSize(1);
    assertThat(listNames("x.tmp", "x.tmp/" + name)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"07.tmp", "_temporary", "_bad-records-1"})
  void refusesAnUncommittedDirectoryThatAShellHasSpelledOut(String name) throws IOException {
    createFiles("logs/07/a", "logs/.lock", "logs/" + name + "/a");
    String input = "logs/" + name;

    assertThatThrownBy(() -> listNames("logs/07", input))
        .hasMessageContainingAll("a shell", "logs/{" + name + "}'");
    assertThat(listNames("logs/07", "logs/{" + name + "}")).hasSize(2);
    assertThatThrownBy(() -> listNames("logs/07/a", input + "/a"))
        .hasMessageContainingAll("a shell", "logs/{" + name + "}/a'");
    assertThat(listNames("logs/07/a", "logs/{" + name + "}/a")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"07.tmp", "_bad-records-1", "_replaced-1"})
  void readsAnUncommittedDirectoryThatNoOrdinaryInputAccompanies(String name) throws IOException {
    createFiles("logs/07/a", "logs/" + name + "/a", "logs/" + name + "/b");
    String input = "logs/" + name;

    assertThat(listNames(input)).hasSize(2);
    assertThat(listNames(input + "/a", input + "/b")).hasSize(2);
    assertThat(listNames("logs", input)).hasSize(3);
  }

  @Test
  void refusesAnExpandedGlobAfterAnotherFileHasArrived() throws IOException {
    createFiles("logs/06", "logs/07.tmp", "logs/08");

    assertThatThrownBy(() -> listNames("logs/06", "logs/07.tmp")).hasMessageContaining("a shell");
  }

  @Test
  void refusesAnExpandedRecursiveGlobWhoseMatchesHaveDifferentDepths() throws IOException {
    createFiles("logs/06.tsv", "logs/07.tmp/a.tsv");

    assertThatThrownBy(() -> listNames("logs/06.tsv", "logs/07.tmp/a.tsv"))
        .hasMessageContaining("a shell");
  }

  @Test
  void refusesAnExpandedGlobWithAnIncompleteFileInAnotherDirectory() throws IOException {
    createFiles("logs/dt=1/events", "logs/dt=2/events.tmp");

    assertThatThrownBy(() -> listNames("logs/dt=1/events", "logs/dt=2/events.tmp"))
        .hasMessageContaining("a shell");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_temporary", "beam-temp-events-0a1b2c3d4e5f11eeb9620242ac120002"})
  void refusesALoneTemporaryDirectoryThatAShellHasSpelledOut(String name) throws IOException {
    String input = "table/dt=2/" + name;
    createFiles("table/dt=1/part-0", input + "/0/task_1/part-1");

    assertThatThrownBy(() -> listNames("table/dt=1/part-0", input)).hasMessageContaining("a shell");
    assertThatThrownBy(() -> listNames(input)).hasMessageContaining("a shell");
    assertThatThrownBy(() -> listNames(input + "/0")).hasMessageContaining("a shell");
    assertThat(listNames("table/dt=2/{" + name + "}")).hasSize(1);
  }

  /** A shell gives the same argument for {@code logs/07*} and the documented {@code logs/*.tmp}. */
  @Test
  @ExpectedFailure(bug = "shell-glob-reads-uncommitted-files", message = "to raise a throwable")
  void refusesALoneTemporaryFileThatAShellHasSpelledOut() throws IOException {
    createFiles("logs/06", "logs/07.tmp");

    assertThatThrownBy(() -> listNames("logs/07.tmp")).isInstanceOf(StorageException.class);
  }

  @Test
  @ExpectedFailure(bug = "shell-glob-reads-uncommitted-files", message = "to raise a throwable")
  void refusesAnExpandedRecursiveGlobWithoutAnOrdinaryMatchNearby() throws IOException {
    createFiles("logs/06", "logs/late/07.tmp");

    assertThatThrownBy(() -> listNames("logs/06", "logs/late/07.tmp"))
        .isInstanceOf(StorageException.class);
  }

  @Test
  @ExpectedFailure(bug = "shell-glob-reads-uncommitted-files", message = "a shell may have added")
  void readsANamedTemporaryDirectoryBesideAnUnrelatedInput() throws IOException {
    createFiles("logs/2027/events.tsv", "work.tmp/corrections.tsv");

    assertThatCode(() -> listNames("logs/2027/events.tsv", "work.tmp/corrections.tsv"))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsTheHarmlessEntriesOfAnExpandedGlob() throws IOException {
    createFiles(
        "a/part-0", "a/_SUCCESS", "b/metric=cpu.temp/x", "b/metric=io/x", "c/1.tmp", "c/2.tmp");

    assertThat(listNames("a/part-0", "a/_SUCCESS")).hasSize(2);
    assertThat(listNames("b/metric=cpu.temp", "b/metric=io")).hasSize(2);
    assertThat(listNames("c/1.tmp", "c/2.tmp")).hasSize(2);
  }

  @Test
  void acceptsAnEmptyStagingDirectoryAndAPartitionValueWithASuffix() throws IOException {
    createFiles("table/metric=cpu.temp/a");
    Files.createDirectory(directory.resolve("table/upload.tmp"));

    assertThat(listNames("table")).containsExactly("table/metric=cpu.temp/a");
  }

  @Test
  void listsADirectoryOnceForEachComponentOfAGlobWhateverItsLinks() throws IOException {
    createFiles("logs/a.tsv");
    for (int index = 0; index < 8; index++) {
      createLink("logs/link-" + index, ".");
    }
    runAfterEachListing("link-1", () -> fail("link-0 is the same directory"));

    assertThat(listNames("logs/" + "*/".repeat(9) + "*.tsv")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kind=.tmp/a", "kind=1st_floor.temp/a"})
  void readsAnUnescapedTextValueThatEndsLikeASuffix(String name) throws IOException {
    createFiles(name);

    assertThat(listNames("")).containsExactly(name);
  }

  @Test
  void requiresOnlyTheNamesOfPossibleInputFilesToStay() throws IOException {
    createFiles("logs/06-a");
    List<String> requiredNames = new ArrayList<>();
    var files = new FileStorage();
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("listLocated")) {
                    @SuppressWarnings("unchecked") // The parameter isRequired.
                    var isRequired = (Predicate<String>) arguments[1];
                    Stream.of("06-b", "07-b", ".06-b", "_06-b", "06-b.tmp")
                        .filter(isRequired)
                        .forEach(requiredNames::add);
                  }
                  return method.invoke(files, arguments);
                });

    assertThat(listNames("logs/*06-*")).containsExactly("logs/06-a");
    assertThat(requiredNames).containsOnly("06-b");
  }

  @Test
  void aRecursiveGlobLetsUnrelatedFilesVanish() throws IOException {
    createFiles("logs/06-a.tsv");
    reportVanishedName("07-b.tsv.open");
    assertThat(listNames("logs/**/06-*.tsv")).containsExactly("logs/06-a.tsv");

    reportVanishedName("06-b.tsv");
    assertThatThrownBy(() -> listNames("logs/**/06-*.tsv"))
        .hasMessageContaining("06-b.tsv was renamed or deleted");
  }

  @Test
  void aRecursiveGlobLetsUnrelatedFilesWithoutASuffixVanish() throws IOException {
    createFiles("logs/06-a.tsv");
    reportVanishedName("spool-7");

    assertThat(listNames("logs/**/06-*.tsv")).containsExactly("logs/06-a.tsv");
  }

  @Test
  void refusesAnInputWhoseFileEscapesEveryListing() throws IOException {
    createFiles("logs/a");
    var files = new FileStorage();
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("listLocated")) {
                    Files.delete(Files.createFile(directory.resolve("logs/moving")));
                    @SuppressWarnings("unchecked") // The parameter isRequired.
                    var isRequired = (Predicate<String>) arguments[1];
                    assertThat(isRequired.test("moving")).isTrue();
                  }
                  return method.invoke(files, arguments);
                });

    assertThatThrownBy(() -> listNames("logs"))
        .hasMessageContaining("moving was renamed or deleted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"day", "day.1"})
  void aRecursiveGlobRefusesADirectoryThatIsNeverSeen(String name) throws IOException {
    createFiles("logs/archive/a.tsv", "logs/incoming/" + name + "/b.tsv");
    Path source = directory.resolve("logs/incoming").resolve(name);
    Path target = directory.resolve("logs/archive").resolve(name);
    // The glob reads each directory twice: for matches, and then for subdirectories.
    var listingCount = new AtomicInteger();
    runAfterEachListing(
        "archive",
        () -> {
          if (listingCount.incrementAndGet() % 4 == 2) {
            Files.move(source, target);
          }
        });
    runAfterEachListing(
        "incoming",
        () -> {
          if (listingCount.incrementAndGet() % 4 == 0) {
            Files.move(target, source);
          }
        });

    assertThatThrownBy(() -> listNames("logs/**/*.tsv"))
        .hasMessageContaining(name + " was renamed or deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAFileOnceThroughABindMountButTwiceThroughAHardLink(boolean isMount) throws IOException {
    createFiles("logs/dt=7/a");
    Files.createLink(
        Files.createDirectory(directory.resolve("logs/current")).resolve("a"),
        directory.resolve("logs/dt=7/a"));
    var files = new FileStorage();
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) ->
                    isMount && method.getName().equals("getDirectoryKey")
                        ? method.invoke(files, StoragePath.of(directory.resolve("logs/dt=7")))
                        : method.invoke(files, arguments));

    assertThat(listNames("logs")).hasSize(isMount ? 1 : 2).contains("logs/dt=7/a");
  }

  @Test
  void aDirectoryComponentLetsAPlainFileBeRenamed() throws IOException {
    createFiles("logs/host/a.tsv", "logs/0");
    var index = new AtomicInteger();
    runAfterEachListing(
        "logs",
        () ->
            Files.move(
                directory.resolve("logs/" + index.get()),
                directory.resolve("logs/" + index.incrementAndGet())));

    assertThat(listNames("logs/*/*.tsv")).containsExactly("logs/host/a.tsv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs", "logs/**/*.tsv"})
  void acceptsFilesThatKeepArrivingByARename(String input) throws IOException {
    createFiles("logs/first.tsv");
    var fileCount = new AtomicInteger();
    runAfterEachListing(
        "logs",
        () -> {
          for (String name : List.of("spool", ".spool.tsv")) {
            Files.move(
                Files.createFile(directory.resolve("logs").resolve(name)),
                directory.resolve("logs/" + fileCount.incrementAndGet() + ".tsv"));
          }
        });

    assertThat(listNames(input)).contains("logs/first.tsv");
  }

  @Test
  @ExpectedFailure(bug = "rename-during-listing", message = "to raise a throwable")
  void refusesAnInputWhoseFileIsNeverSeenOnRemoteStorage() throws IOException {
    var files = new FileStorage();
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) ->
                    method.getName().equals("watchRenames")
                        ? null
                        : method.invoke(files, arguments));
    assertRefusesAFileThatIsNeverSeen();
  }

  @Test
  void refusesAnInputWhoseFileIsNeverSeen() throws IOException {
    assertRefusesAFileThatIsNeverSeen();
  }

  private void assertRefusesAFileThatIsNeverSeen() throws IOException {
    createFiles("logs/archive/a", "logs/incoming/b");
    Path source = directory.resolve("logs/incoming/b");
    Path target = directory.resolve("logs/archive/b");
    runAfterEachListing("archive", () -> Files.move(source, target));
    runAfterEachListing("incoming", () -> Files.move(target, source));

    // The inner assertion confirms that an accepted listing lacks the file.
    assertThatThrownBy(() -> assertThat(listNames("logs")).containsExactly("logs/archive/a"))
        .isInstanceOf(StorageException.class);
  }

  /** Makes an entry called {@code name} vanish from {@code logs} during every listing. */
  private void reportVanishedName(String name) {
    var files = new FileStorage();
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("listLocated")) {
                    Files.delete(Files.createFile(directory.resolve("logs").resolve(name)));
                    @SuppressWarnings("unchecked") // The parameter isRequired.
                    var isRequired = (Predicate<String>) arguments[1];
                    boolean _ = isRequired.test(name);
                  }
                  return method.invoke(files, arguments);
                });
  }

  private void runAfterEachListing(String directoryName, Executable action) {
    Storage target = storage;
    storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(target, arguments);
                  if (method.getName().equals("listLocated")
                      && ((StoragePath) arguments[0]).getName().equals(directoryName)) {
                    action.execute();
                  }
                  return result;
                });
  }

  private List<String> listNames(String... inputs) throws IOException {
    List<StoragePath> paths = Stream.of(inputs).map(StoragePath.of(directory)::resolve).toList();
    return InputManifest.pinInputs(storage, paths).files().stream()
        .map(file -> directory.relativize(Path.of(file.path().path())).toString())
        .toList();
  }

  private void createFiles(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), "x");
    }
  }

  private void createLink(String name, String target) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.createSymbolicLink(directory.resolve(name), Path.of(target));
  }
}
