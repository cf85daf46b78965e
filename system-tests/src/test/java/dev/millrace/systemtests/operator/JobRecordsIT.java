package dev.millrace.systemtests.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks who can read the text that holds a job's records, and that task logs outlive a leader. */
@Order(1)
class JobRecordsIT {
  private static final String SECRET = "secret-record";
  @TempDir private Path directory;

  @Test
  void showsRecordsOnlyToOwnerAndAdministrator() throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      cluster.startNodes("--workers", 1, "--set", "security.shared-identity=true");
      List<Object> owner = issueToken(cluster, "ana");
      List<Object> other = issueToken(cluster, "bob");
      runJob(
              cluster,
              owner,
              "good",
              "read key; echo $key; echo $key >&2; echo reporter:counter:keys,$key,1 >&2")
          .requireSuccess();
      assertThat(runJob(cluster, owner, "bad", "cat >&2; exit 1").exitCode()).isEqualTo(1);

      for (String line :
          List.of(
              "jobs",
              "status bad",
              "wait bad",
              "report bad",
              "logs bad",
              "status good",
              "report good",
              "report good --run 1",
              "logs good")) {
        List<String> command = List.of((line + " --json").split(" "));
        assertThat(cluster.runCommand(command).stdout()).as(line).contains(SECRET);
        assertThat(cluster.runCommand(command, owner).stdout()).as(line).contains(SECRET);
        CommandResult hidden = cluster.runCommand(command, other);
        assertThat(hidden.stdout() + hidden.stderr())
            .as(line)
            .contains("ana")
            .doesNotContain(
                SECRET, directory.resolve("good").toString(), directory.resolve("bad").toString());
      }
    }
  }

  @Test
  void keepsTaskLogsAndReceiptsThroughFailoverAndRestart() throws Exception {
    try (var cluster = new StartedCluster(directory.resolve("cluster"))) {
      long pid = cluster.startNodes("--workers", 1).at("/coordinators/0/pid").asLong();
      runJob(cluster, List.of(), "job", "cat >&2").requireSuccess();
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
      Polling.waitUntil(
          "the coordinator is dead",
          () -> !cluster.runClusterCommand("status").at("/coordinators/0/alive").asBoolean());
      // As if the leader had died before it saved them, so that only the worker has them.
      Path savedLogs = cluster.directory().resolve("state/task-logs");
      FileTrees.deleteContents(savedLogs);

      cluster.startNodes();
      Polling.waitUntil(
          "the logs are saved",
          () -> savedLogs.toFile().list((_, name) -> !name.startsWith(".")).length == 1);
      cluster.runClusterCommand("stop");
      cluster.startNodes();

      assertThat(cluster.runCommand("logs", "job").stdout()).containsOnlyOnce(SECRET);

      // The rerun reattaches and adds no receipt. The correction keeps the killed leader's run.
      cluster
          .runCommand(
              List.of("run", "--job-id", "job", "--mapper", "cat >&2", "--reducer", "cat"),
              List.of(
                  "--input",
                  directory.resolve("job-input"),
                  "--output",
                  directory.resolve("job"),
                  "--max-attempts",
                  1))
          .requireSuccess();
      runJob(cluster, List.of("--overwrite", "--param", "rate=2"), "job", "cat").requireSuccess();
      assertThat(cluster.queryJson("receipts", "list", "job").findValuesAsText("outputRecords"))
          .containsExactly("0", "1");
      assertThat(cluster.runCommand("report", "job", "--run", 1).stdout()).contains("cat >&2");
      assertThat(
              cluster
                  .queryJson("report", "job", "--run", 2)
                  .at("/provenance/parameters/rate")
                  .asText())
          .isEqualTo("2");
      assertThat(cluster.queryJson("receipts", "expire", "--before", "9999-01-01").asInt())
          .isEqualTo(2);
    }
  }

  private CommandResult runJob(StartedCluster cluster, List<Object> user, String id, String mapper)
      throws IOException {
    Path input = Files.writeString(directory.resolve(id + "-input"), SECRET + "\n");
    return cluster.runCommand(
        List.of("run", "--job-id", id, "--mapper", mapper, "--reducer", "cat"),
        List.of("--input", input, "--output", directory.resolve(id), "--max-attempts", 1),
        user);
  }

  private List<Object> issueToken(StartedCluster cluster, String user) throws IOException {
    String token = cluster.queryJson("token", "issue", user).get("token").asText();
    return List.of("--token-file", Files.writeString(directory.resolve(user + ".token"), token));
  }
}
