package dev.millrace.systemtests.isolation;

import static dev.millrace.systemtests.isolation.TestAccounts.runTool;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.systemtests.SharedCluster;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import dev.millrace.testsupport.s3.FaultProxy;
import dev.millrace.testsupport.s3.SeaweedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3IsolationIT {
  @TempDir private Path directory;

  @Test
  void jobHasItsSubmittersKeyAndNeverTheClusters() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "creating accounts needs root");
    SeaweedServer.assumeInstalled();
    runTool("chmod", "755", directory);
    // The checkout may be in a directory that other users cannot enter.
    Path installation = Files.createDirectory(directory.resolve("installation"));
    for (String name : List.of("bin", "conf", "lib")) {
      runTool("cp", "-R", Cli.DISTRIBUTION.resolve(name), installation);
    }
    Path cluster = Files.createDirectory(directory.resolve("cluster"));
    runTool("chmod", "755", cluster);
    try (var accounts = new TestAccounts();
        var server = new SeaweedServer(directory.resolve("s3"), LoopbackPorts::allocatePort);
        var proxy = new FaultProxy(server.getPort());
        var storage = new RoutingStorage(server.getEnvironment())) {
      for (String bucket : List.of(SeaweedServer.BUCKET, SeaweedServer.USER_BUCKET)) {
        storage.publishFile(StoragePath.parse("s3://" + bucket + "/input"), "a\n".getBytes(UTF_8));
      }
      Set<String> inputKeyIds = ConcurrentHashMap.newKeySet();
      proxy.setPolicy(
          request -> {
            if (request.getTarget().contains("input")) {
              String header = request.findHeader("Authorization").orElse("");
              inputKeyIds.add(header.replaceFirst(".*Credential=(\\w+)/.*", "$1"));
            }
            return FaultProxy.Fault.NONE;
          });
      ProcessBuilder start =
          Cli.buildProcess(
              List.of("cluster", "start", "--dir", cluster, "--workers", 1, "--slots", 1),
              List.of("--task-memory", "256m", "--set", "security.isolate-users=true"),
              List.of("--set", "coordinator.state-uri=s3://test/state"));
      start.command().set(0, installation.resolve("bin/millrace").toString());
      start.environment().putAll(proxy.getEnvironment());
      start.environment().put("MILLRACE_AOT", "off");
      try {
        Cli.runProcess(start).requireSuccess();

        String ana =
            createUser(
                accounts, "ana", SeaweedServer.USER_ACCESS_KEY, SeaweedServer.USER_SECRET_KEY);
        String bob = createUser(accounts, "bob", "", "");
        String carl =
            createUser(accounts, "carl", SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY);

        assertThat(runJob(ana, "s3://test/input").stderr()).contains("403");
        assertThat(runJob(bob, "s3://user/input").stderr()).contains("no S3 key", bob);
        assertThat(runJob(carl, "s3://user/input").stderr()).contains("can read s3://test/state");
        runJob(ana, "s3://user/input").requireSuccess();

        List<String> rows = SharedCluster.readRows(directory.resolve(ana + "/output"));
        assertThat(rows)
            .anyMatch(row -> row.strip().equals("a"))
            .anyMatch(row -> row.startsWith("AWS_REGION"));
        assertThat(String.join("\n", rows)).doesNotContain(SeaweedServer.SECRET_KEY);
        assertThat(inputKeyIds).containsExactly(SeaweedServer.USER_ACCESS_KEY);
      } finally {
        Cli.runCommand("cluster", "stop", "--dir", cluster);
      }
      // The server's files hold the log, the artifacts and the task logs.
      try (Stream<Path> nodeFiles = Files.walk(cluster);
          Stream<Path> serverFiles = Files.list(directory.resolve("s3"))) {
        Stream<Path> files = Stream.concat(nodeFiles, serverFiles);
        for (Path file : files.filter(path -> path.toString().matches(".*\\.(log|dat)")).toList()) {
          assertThat(new String(Files.readAllBytes(file), UTF_8))
              .as(file.toString())
              .doesNotContain(SeaweedServer.SECRET_KEY, SeaweedServer.USER_SECRET_KEY);
        }
      }
    }
  }

  private String createUser(TestAccounts accounts, String suffix, String keyId, String secret)
      throws IOException {
    String user = accounts.createAccount(suffix);
    Path home = directory.resolve(user);
    Files.writeString(
        Files.createDirectories(home.resolve(".aws")).resolve("credentials"),
        "[default]\r\naws_access_key_id = %s\r\naws_secret_access_key = %s\r\n"
            .formatted(keyId, secret));
    Files.writeString(
        home.resolve("token"),
        Cli.runCommand("token", "issue", user, "--cluster", directory.resolve("cluster"))
            .requireSuccess()
            .stdout());
    runTool("chown", "-R", user + ":", home);
    runTool("usermod", "--home", home, user);
    return user;
  }

  private CommandResult runJob(String user, String input) {
    Path home = directory.resolve(user);
    return Cli.runCommand(
        List.of("run", "--mapper", "cat; env | grep ^AWS", "--reducers", 0, "--input", input),
        List.of("--output", home.resolve("output"), "--token-file", home.resolve("token")),
        List.of("--cluster", directory.resolve("cluster")));
  }
}
