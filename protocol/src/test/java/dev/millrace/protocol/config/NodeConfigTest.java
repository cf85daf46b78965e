package dev.millrace.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeConfigTest {
  @TempDir Path directory;

  private NodeConfig loadText(String text) throws IOException {
    return NodeConfig.load(Files.writeString(directory.resolve("millrace.properties"), text));
  }

  @Test
  void readsFileAsWindowsSavesIt() throws IOException {
    NodeConfig config =
        loadText(
            "\uFEFFcoordinators = a:1, [::1]:2 \r\n\r\n# comment\r\nkey-directory=keys\r\nworker.task-memory=1.5 GiB");
    assertThat(config.get(ConfigKeys.COORDINATORS))
        .containsExactly(new HostPort("a", 1), new HostPort("::1", 2));
    assertThat(config.get(ConfigKeys.KEY_DIRECTORY)).isEqualTo(directory.resolve("keys"));
    assertThat(config.get(ConfigKeys.WORKER_TASK_MEMORY)).isEqualTo(1536L << 20);
  }

  @Test
  void relativeStateDirectoryDoesNotDependOnTheWorkingDirectory() throws IOException {
    assertThat(loadText("coordinator.state-uri=state").get(ConfigKeys.STATE_URI))
        .isEqualTo(directory.resolve("state").toString());
    assertThat(loadText("coordinator.state-uri=hdfs:///state").get(ConfigKeys.STATE_URI))
        .isEqualTo("hdfs:///state");
  }

  @Test
  void overridesReplaceFileValuesAndDefaultsBindLoopback() throws IOException {
    NodeConfig config = loadText("worker.slots=2").withOverrides(Map.of("worker.slots", "3"));
    assertThat(config.get(ConfigKeys.WORKER_SLOTS)).isEqualTo(3);
    assertThat(config.getAdvertisedHost()).isEqualTo("127.0.0.1");
  }

  @Test
  void errorsNameTheSetting() {
    assertThatThrownBy(() -> loadText("worker.slot=2"))
        .hasMessageContaining("millrace.properties: unknown setting 'worker.slot'");
    assertThatThrownBy(() -> loadText("worker.slots=0"))
        .hasMessageContaining("invalid worker.slots");
    assertThatThrownBy(() -> loadText("worker.task-memory=512"))
        .hasMessageContaining("at least 32.0 MiB");
    assertThatThrownBy(() -> loadText("coordinators=host")).hasMessageContaining("HOST:PORT");
    assertThatThrownBy(() -> loadText("").get(ConfigKeys.COORDINATORS))
        .hasMessageContaining("coordinators is required");
  }

  @Test
  void randomValuesAreAcceptedOrRefusedWithConfigException() {
    Random random = new Random(1);
    String alphabet = "0123456789999.:,[]gTb -\0";
    for (String name : ConfigKeys.getKeysByName().keySet()) {
      for (int i = 0; i < 500; i++) {
        StringBuilder text = new StringBuilder();
        random
            .ints(random.nextInt(24), 0, alphabet.length())
            .forEach(index -> text.append(alphabet.charAt(index)));
        Throwable failure = catchThrowable(() -> NodeConfig.of(Map.of(name, text.toString())));
        assertThat(failure == null || failure instanceof ConfigException)
            .as("%s=%s: %s", name, text, failure)
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "advertised-host, 127.0.0.1:7402",
    "bind-host, http://a",
    "bind-host, [::1]:7402",
    "coordinator.state-uri, hdfs//namenode:8020/state"
  })
  void refusesAMalformedHostOrUri(String name, String value) {
    assertThatThrownBy(() -> NodeConfig.of(Map.of(name, value)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(name, value);
  }

  @ParameterizedTest
  @CsvSource({"::", "::1", "fe80::1%eth0", "0.0.0.0", "node-1.example.com"})
  void acceptsEachKindOfHost(String host) {
    assertThat(NodeConfig.of(Map.of("bind-host", host)).get(ConfigKeys.BIND_HOST)).isEqualTo(host);
  }

  @Test
  void resolvesExtraDataDirectoriesAgainstTheFile(@TempDir Path parent) throws IOException {
    Path file =
        Files.writeString(parent.resolve("settings"), "worker.extra-data-directories=a, /b");
    assertThat(NodeConfig.load(file).get(ConfigKeys.WORKER_EXTRA_DATA_DIRECTORIES))
        .containsExactly(parent.resolve("a"), Path.of("/b"));
  }
}
