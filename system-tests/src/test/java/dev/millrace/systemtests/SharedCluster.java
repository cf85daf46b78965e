package dev.millrace.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One healthy cluster for all tests that inject no fault. It starts on first use and ends with the
 * JVM. Its logs are in {@code target/shared-cluster/logs}.
 */
public final class SharedCluster {
  public static final Path EXAMPLES = Cli.DISTRIBUTION.resolve("examples");

  private static TestCluster cluster;

  private SharedCluster() {}

  public static synchronized ClusterClient getClient() throws IOException {
    if (cluster == null) {
      Path directory = Path.of("target/shared-cluster");
      FileTrees.deleteContents(directory);
      cluster = new TestCluster(directory, ClusterSpec.ofWorkers(2, 2).withTaskMemory("512m"));
    }
    return cluster.getClient();
  }

  /**
   * Runs {@code millrace run ARGUMENTS} on the cluster and sequentially, asserts that both outputs
   * have the same bytes, and returns the cluster's output directory, a new one in {@code parent}.
   */
  public static Path runAndCompare(Path parent, Object... arguments) throws IOException {
    Path directory = Files.createTempDirectory(parent, "run");
    Path actual = directory.resolve("cluster");
    Path expected = directory.resolve("sequential");
    getClient().runCommand("run", List.of(arguments), "--output", actual).requireSuccess();
    Cli.runCommand("run", List.of(arguments), "--output", expected, "--sequential")
        .requireSuccess();
    assertSameFiles(actual, expected);
    return actual;
  }

  public static void assertSameFiles(Path actual, Path expected) throws IOException {
    assertThat(listNames(actual)).isEqualTo(listNames(expected));
    for (String name : listNames(expected)) {
      assertThat(actual.resolve(name)).hasSameBinaryContentAs(expected.resolve(name));
    }
  }

  /** Returns the rows of all files in {@code outputDirectory}, in file order. */
  public static List<String> readRows(Path outputDirectory) throws IOException {
    List<String> rows = new ArrayList<>();
    for (String name : listNames(outputDirectory)) {
      rows.addAll(Files.readAllLines(outputDirectory.resolve(name)));
    }
    return rows;
  }

  public static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }
}
