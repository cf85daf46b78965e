package dev.millrace.systemtests.isolation;

import static dev.millrace.systemtests.isolation.TestAccounts.runTool;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Two ordinary users share a cluster with Kerberos. Its nodes have the users and capabilities that
 * the systemd units give them.
 */
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.SAME_THREAD)
@Order(1)
class IsolationIT {
  /** Pairs each line with the task's user and its heap limit in MiB. */
  private static final String PIPELINE_SOURCE =
      """
      import dev.millrace.api.*;
      import java.lang.management.ManagementFactory;

      public class Names implements Pipeline {
        public void define(Graph graph) {
          graph.addStage("local", Describe.class, graph.getInput()).publish();
          graph.addStage("remote", Describe.class, graph.getInput("remote")).publish();
        }

        public static class Describe implements Mapper<Line, String, String> {
          public void map(Line line, Emitter<String, String> output) {
            String heap = ManagementFactory.getRuntimeMXBean().getInputArguments().getFirst();
            output.emit(line.toString(), System.getProperty("user.name") + " " + heap.replaceAll("[^0-9]", ""));
          }
        }
      }
      """;

  private static final Deque<AutoCloseable> RESOURCES = new ArrayDeque<>();

  @TempDir private static Path directory;
  private static SecureHdfs hdfs;
  private static Path config;
  private static Path launcher;
  private static String url;
  private static NodeProcess coordinator;
  private static String ana;
  private static String bob;
  private static int jobCount;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "creating accounts needs root");
    TestAccounts accounts = register(new TestAccounts());
    String coordinatorAccount = accounts.createAccount("coordinator");
    ana = accounts.createAccount("ana");
    bob = accounts.createAccount("bob");
    runTool("chmod", "755", directory);
    hdfs = register(new SecureHdfs(directory));
    hdfs.startDaemons();
    hdfs.createHomeDirectories("millrace-coordinator", ana, bob);

    // The checkout may be in a directory that other users cannot enter.
    Path installation = Files.createDirectory(directory.resolve("installation"));
    for (String name : List.of("bin", "conf", "lib")) {
      runTool("cp", "-R", Cli.DISTRIBUTION.resolve(name), installation);
    }
    launcher = installation.resolve("bin/millrace");
    Cli.runCommand("keys", "generate", "--dir", directory.resolve("keys")).requireSuccess();
    runTool("chown", "-R", coordinatorAccount, directory.resolve("keys"), hdfs.coordinatorKeytab);
    int httpPort = LoopbackPorts.allocatePort();
    int controlPort = LoopbackPorts.allocatePort();
    url = "http://127.0.0.1:" + httpPort;
    config =
        Files.writeString(
            directory.resolve("millrace.properties"),
            Files.readString(Cli.DISTRIBUTION.resolve("conf/millrace.properties"))
                + """
                bind-host = 127.0.0.1
                coordinators = 127.0.0.1:%d
                coordinator.control-port = %d
                coordinator.http-port = %d
                coordinator.state-uri = hdfs:///user/millrace-coordinator/state
                worker.data-directory = data
                worker.port = 0
                worker.slots = 2
                worker.task-memory = 128m
                worker.warm-up = true
                worker.executor-options = %s
                """
                    .formatted(controlPort, controlPort, httpPort, hdfs.kerberosOption));

    String ambient = readCapabilities("coordinator", "#AmbientCapabilities");
    coordinator =
        startNode(
            "coordinator",
            List.of("--reuid", coordinatorAccount, "--regid", coordinatorAccount, "--clear-groups"),
            List.of("--inh-caps", ambient, "--ambient-caps", ambient));
    startNode("worker", "--bounding-set", readCapabilities("worker", "CapabilityBoundingSet"));
    // The nodes have no start-up cache, so their start can outlast the timeout of one command.
    Polling.waitUntil("the coordinator leads", () -> runAs("admin", "workers").exitCode() == 0);
    for (String user : List.of(ana, bob)) {
      issueToken(user);
      Path home = Files.createDirectory(directory.resolve(user));
      Files.writeString(home.resolve("input"), user + "\n");
      runTool("chown", "-R", user + ":", home);
      runTool("chmod", "700", home);
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (AutoCloseable resource : RESOURCES) {
      resource.close();
    }
  }

  @Test
  void reachesHdfsWithSubmittersRights() {
    String anaHome = "hdfs:///user/" + ana;
    String bobHome = "hdfs:///user/" + bob;
    runJob(ana, "cat", anaHome + "/input", anaHome + "/first").requireSuccess();
    long expiryNanos =
        System.nanoTime() + Duration.ofMillis(SecureHdfs.MAX_TOKEN_LIFETIME_MILLIS).toNanos();

    assertDenied(runJob(bob, "cat", anaHome + "/first", bobHome + "/copy"), bob);
    assertDenied(runJob(bob, "cat", bobHome + "/input", anaHome + "/first/extra"), bob);
    runJob(bob, "cat", bobHome + "/input", bobHome + "/first").requireSuccess();
    // This map outlives the token with which it starts, and then completes its output file.
    String slowMapper = "sleep " + SecureHdfs.MAX_TOKEN_LIFETIME_MILLIS / 1000 + "; cat";
    runAs(
            bob,
            "run",
            "--mapper",
            slowMapper,
            "--reducers=0",
            "--verify=off",
            "--input",
            bobHome + "/input",
            "--output",
            bobHome + "/slow")
        .requireSuccess();
    Polling.sleep(Duration.ofNanos(Math.max(0, expiryNanos - System.nanoTime())));
    runJob(ana, "cat", anaHome + "/first", anaHome + "/second").requireSuccess();

    assertThat(hdfs.describeFiles("/user/" + ana + "/second")).containsExactly(ana + " " + ana);
  }

  @Test
  void replacesOutputOfPipelineThatReadsBothKindsOfStorage() throws IOException {
    Path source = Files.writeString(directory.resolve("Names.java"), PIPELINE_SOURCE);
    Path output = directory.resolve(ana).resolve("names");
    for (int round = 0; round < 2; round++) {
      runAs(
              ana,
              List.of("run", source, "--input", getInput(ana), "--output", output, "--overwrite"),
              List.of("--named-input", "remote=hdfs:///user/" + ana + "/input"),
              List.of("--task-memory", "200m"))
          .requireSuccess();
    }

    Path file = output.resolve("remote/part-00000");
    assertThat(file).hasContent(ana + "\t" + ana + " 200");
    assertThat(Files.getOwner(file).getName()).isEqualTo(ana);
  }

  @Test
  void failsJobWhoseUserHasNoAccountOnAnyWorker() {
    hdfs.createHomeDirectories("admin");

    assertThat(
            runJob("admin", "cat", "hdfs:///user/admin/input", "hdfs:///user/admin/out").stderr())
        .contains("No worker can run the job", "User admin has no OS account");
  }

  @Test
  void reachesSharedMountWithSubmittersRights() throws IOException {
    Path output = directory.resolve(ana).resolve("output");
    runJob(ana, "cat", getInput(ana), output).requireSuccess();

    assertThat(Files.getOwner(output).getName()).isEqualTo(ana);
    assertThat(Files.getOwner(output.resolve("part-00000")).getName()).isEqualTo(ana);
    for (CommandResult result :
        List.of(
            runJob(bob, "cat", output, directory.resolve(bob).resolve("copy")),
            runJob(bob, "cat", getInput(bob), directory.resolve(ana).resolve("extra")))) {
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.stderr()).contains("Permission denied");
    }
  }

  @Test
  void keepsRunningJobAndClustersSecretsFromOtherUsersTask() throws IOException {
    Path home = directory.resolve(ana);
    Path script =
        Files.writeString(
            directory.resolve("private.sh"),
            """
            echo "$PWD $(readlink -f "$0") /proc/$$/environ" > %1$s/paths.new
            mv %1$s/paths.new %1$s/paths
            until [ -e %1$s/gate ]; do sleep 0.1; done
            cat
            """
                .formatted(home));
    List<Object> held =
        List.of("run", "--job-id", "held", "--mapper", "sh private.sh", "--file", script);
    List<Object> paths = List.of("--input", getInput(ana), "--output", home.resolve("held"));
    runAs(ana, held, paths, "--param", "password=hunter2", "--detach").requireSuccess();
    Polling.waitUntil("the first task runs", () -> Files.exists(home.resolve("paths")));
    List<Object> privatePaths =
        new ArrayList<>(List.of(Files.readString(home.resolve("paths")).strip().split(" ")));
    privatePaths.addAll(
        List.of(
            hdfs.coordinatorKeytab,
            directory.resolve("keys/cluster.secret"),
            directory.resolve("datanode/data"),
            directory.resolve("data/jobs"),
            directory.resolve("data/artifacts")));
    assertThat(privatePaths).allMatch(path -> Files.exists(Path.of(path.toString())));

    List<String> rows =
        runScript(
            bob,
            "for path in %s; do [ -r $path ] && echo readable $path; done; env | grep KERBEROS;"
                    .formatted(String.join(" ", Cli.flattenArguments(privatePaths)))
                + " id -un; id -Gn; cat /proc/$PPID/task/*/status | grep -E '^(Uid|CapPrm)' | sort -u | tr '\t' ' '");
    Files.createFile(home.resolve("gate"));

    String userId = runTool("id", "-u", bob).strip();
    assertThat(rows)
        .containsExactlyInAnyOrder(
            bob, bob, "CapPrm: 0000000000000000", "Uid:" + (" " + userId).repeat(4));
    runAs(ana, "wait", "held").requireSuccess();
    assertThat(runAs(bob, "report", "held", "--json").requireSuccess().stdout())
        .doesNotContain(home.toString(), "hunter2");
  }

  @Test
  void reusesExecutorsOnlyForTheirOwnUser() throws IOException {
    Set<String> anaExecutors = new HashSet<>();
    Set<String> bobExecutors = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      anaExecutors.addAll(runScript(ana, "echo $MILLRACE_EXECUTOR_ID"));
      bobExecutors.addAll(runScript(bob, "echo $MILLRACE_EXECUTOR_ID"));
    }

    // Without reuse, each of the four jobs would have its own executor.
    assertThat(anaExecutors).hasSizeBetween(1, 3).doesNotContainAnyElementsOf(bobExecutors);
  }

  @Test
  void refusesSystemAccount() throws IOException {
    issueToken("root");

    assertThat(runJob("root", "cat", getInput(ana), directory.resolve("refused")).stderr())
        .contains("security.min-user-id");
  }

  @Test
  void refusesWorkerThatDoesNotIsolate() throws IOException {
    ProcessBuilder builder =
        Cli.buildProcess(
            List.of("worker", "--config", config, "--set", "security.isolate-users=false"),
            List.of("--slots", 1, "--data-directory", directory.resolve("plain-data")));
    try (var worker = new NodeProcess("plain-worker", builder, directory)) {
      worker.start();
      Polling.waitUntil(
          "the worker is refused",
          () -> runTool("cat", worker.getLogFile()).contains("every worker needs the same value"));
    }
  }

  @Test
  void finishesJobUnderNextLeader() throws IOException {
    Path gate = directory.resolve(bob).resolve("gate");
    String home = "hdfs:///user/" + bob;
    runAs(
            bob,
            List.of("run", "--job-id", "resumed", "--detach", "--reducer", "cat"),
            List.of("--mapper", "until [ -e %s ]; do sleep 0.1; done; cat".formatted(gate)),
            List.of("--input", home + "/input", "--output", home + "/resumed"))
        .requireSuccess();

    coordinator.kill();
    coordinator.start();
    Files.createFile(gate);

    runAs(bob, "wait", "resumed").requireSuccess();
    assertThat(hdfs.describeFiles("/user/" + bob + "/resumed")).containsExactly(bob + " " + bob);
  }

  private static void assertDenied(CommandResult result, String user) {
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stderr()).contains("Permission denied: user=" + user);
  }

  /** Runs a shell command as a mapper, and returns the lines that it printed, which may vary. */
  private static List<String> runScript(String user, String command) throws IOException {
    Path output = directory.resolve(user).resolve("output-" + jobCount++);
    runJob(user, command, getInput(user), output, "--verify", "off").requireSuccess();
    return Files.readAllLines(output.resolve("part-00000")).stream().map(String::strip).toList();
  }

  private static CommandResult runJob(
      String user, String mapper, Object input, Object output, Object... options) {
    return runAs(
        user,
        "run",
        "--mapper",
        mapper,
        "--reducer",
        "cat",
        "--input",
        input,
        "--output",
        output,
        List.of(options));
  }

  private static CommandResult runAs(String user, Object... arguments) {
    return Cli.runCommand(
        List.of(arguments),
        List.of("--cluster", url, "--token-file", directory.resolve("keys/" + user + ".token")));
  }

  private static Path getInput(String user) {
    return directory.resolve(user).resolve("input");
  }

  private static void issueToken(String user) throws IOException {
    Files.writeString(
        directory.resolve("keys/" + user + ".token"),
        runAs("admin", "token", "issue", user).requireSuccess().stdout());
  }

  private static NodeProcess startNode(String role, Object... privileges) throws IOException {
    ProcessBuilder builder = Cli.buildProcess().directory(directory.toFile());
    builder.command(
        Cli.flattenArguments(
            "setpriv", "--no-new-privs", List.of(privileges), launcher, role, "--config", config));
    builder.environment().put("MILLRACE_AOT", "off");
    builder.environment().put("MILLRACE_JAVA_OPTIONS", hdfs.kerberosOption);
    builder.environment().put("HADOOP_CONF_DIR", hdfs.configurationDirectory.toString());
    builder.environment().put("MILLRACE_KERBEROS_PRINCIPAL", SecureHdfs.COORDINATOR_PRINCIPAL);
    builder.environment().put("MILLRACE_KERBEROS_KEYTAB", hdfs.coordinatorKeytab.toString());
    NodeProcess node = register(new NodeProcess(role, builder, directory));
    node.start();
    return node;
  }

  /** Returns a capability setting of a systemd unit in the syntax of setpriv(1). */
  private static String readCapabilities(String role, String setting) throws IOException {
    String unit =
        Files.readString(Cli.DISTRIBUTION.resolve("deploy/millrace-" + role + ".service"));
    String names =
        Pattern.compile(setting + "=(.*)")
            .matcher(unit)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    return "-all," + names.toLowerCase(Locale.ROOT).replace("cap_", "+").replace(' ', ',');
  }

  private static <T extends AutoCloseable> T register(T resource) {
    RESOURCES.addFirst(resource);
    return resource;
  }
}
