package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.protocol.config.NodeConfig;
import dev.millrace.protocol.config.UserPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BadArgumentsTest extends LocalRunFixture {
  @BeforeEach
  void writeFiles() throws IOException {
    writeFile("token", "abc");
    Files.write(directory.resolve("binary.jar"), new byte[] {-1, -2, -3});
    Files.writeString(input.resolve("cluster.json"), "{\"formatVersion\": 1}");
  }

  /** {@code @} stands for the temporary directory. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jobs --token-file=@/absent | absent: No such file or directory
          jobs --token-file=@/input | input: Is a directory
          jobs --token-file=@/binary.jar | binary.jar: Not valid UTF-8
          jobs --token-file=@/token --cluster=http://127.0.0.1:99999 | expects a URL
          jobs --token-file=@/token --cluster=https://127.0.0.1:1 --certificate=@/token | does not hold an X.509 certificate
          logs job --task=3 --cluster=@/absent | --task expects map, reduce
          coordinator --config=@/absent | absent is missing
          coordinator --config=@/binary.jar | is not valid UTF-8
          cluster status --dir=@/input | cluster.json is damaged
          cluster status --dir= | the path is empty
          cluster start --dir=@/token | File exists: @/token
          keys generate --dir=@/token/keys | Not a directory: @/token/keys
          run @/binary.jar --input=@/input --sample=1 | binary.jar: zip
          run --mapper=cat --input=~ana/logs --sample=1 | cannot expand '~ana/logs'
          run --mapper=cat --input=@/input --output=@/output --deadline=+999999999-01-01T00:00:00Z | expected a time
          generate --output=@/output --size=0 | --size must be at least 1
          """)
  void errorNamesTheCauseAndNoJavaClass(String commandLine, String expectedText) {
    Outcome outcome =
        runCommand(List.of(), (Object[]) commandLine.replace("@", directory.toString()).split(" "));

    assertThat(outcome.exitCode()).isIn(1, 2);
    assertThat(outcome.stderr())
        .contains(expectedText.replace("@", directory.toString()))
        .doesNotContain("Exception");
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://x", "x:7400", "a b", "", "a_b", "a,b", "1.2.3", "1.2.3.400"})
  void malformedHostIsRefusedBeforeAnyKeyIsWritten(String host) {
    Outcome outcome = generateKeys("--host", host);

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.stderr()).contains("expected a host name", "'" + host + "'");
    assertThat(output).doesNotExist();
  }

  @Test
  void existingCertificateMustNameEveryHost() {
    Object[] hosts = {
      "--host=Node-1.example", "--host=*.example", "--host=::1", "--host=127.0.0.2"
    };
    assertThat(generateKeys(hosts).exitCode()).isZero();
    assertThat(generateKeys(hosts).exitCode()).isZero();

    Outcome outcome = generateKeys("--host=other.test");

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.stderr()).contains("does not name the host other.test");
  }

  @Test
  void tildeMeansTheHomeDirectoryInOptionsAndSettings() throws IOException {
    Path home = UserPaths.getHomeDirectory();
    String prefix = "~/" + home.toRealPath().relativize(directory.toRealPath());
    writeFile("rows", "a\n");

    Outcome outcome =
        runCommand(
            List.of("run", "--sequential", "--mapper=cat - token", "--reducers=0"),
            "--input=" + prefix + "/row?",
            "--file=" + prefix + "/token",
            "--output=" + prefix + "/output");

    assertThat(outcome.exitCode()).as(outcome.stderr()).isZero();
    assertThat(output.resolve("part-00000")).content().contains("abc");
    NodeConfig config =
        NodeConfig.of(Map.of("key-directory", "~/keys", "coordinator.state-uri", "~/state"));
    assertThat(config.get(ConfigKeys.KEY_DIRECTORY)).isEqualTo(home.resolve("keys"));
    assertThat(config.get(ConfigKeys.STATE_URI)).isEqualTo(home + "/state");
  }

  private Outcome generateKeys(Object... arguments) {
    return runCommand(List.of("keys", "generate", "--dir", output), arguments);
  }
}
