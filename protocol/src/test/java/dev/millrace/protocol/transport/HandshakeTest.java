package dev.millrace.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.protocol.security.ClusterCertificate;
import dev.millrace.protocol.security.ClusterKeys;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class HandshakeTest {
  @TempDir static Path directory;
  private static ClusterKeys keys;
  private static ClusterKeys otherKeys;

  private Socket client;
  private Socket server;

  @BeforeAll
  static void generateKeys() throws IOException {
    keys = createKeys(directory.resolve("first"));
    otherKeys = createKeys(directory.resolve("second"));
  }

  private static ClusterKeys createKeys(Path keyDirectory) throws IOException {
    ClusterKeys.generateSecretIfAbsent(keyDirectory);
    ClusterCertificate.generateIfAbsent(keyDirectory, List.of("coordinator.example"));
    return ClusterKeys.load(keyDirectory);
  }

  @BeforeEach
  void connectSockets() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      client = new Socket(listener.getInetAddress(), listener.getLocalPort());
      server = listener.accept();
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    server.close();
  }

  private CompletableFuture<Socket> startServer(boolean requireTls) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new Handshake(keys, 1).authenticateAsServer(server, requireTls);
          } catch (IOException e) {
            Closeables.closeQuietly(server);
            throw new CompletionException(e);
          }
        });
  }

  @Test
  void keyFilesArePrivateAndNeverRegenerated() throws IOException {
    Path keyDirectory = directory.resolve("first");
    assertThat(createKeys(keyDirectory).deriveKey("a"))
        .isEqualTo(keys.deriveKey("a"))
        .isNotEqualTo(keys.deriveKey("b"));
    assertThat(keyDirectory.toFile().list())
        .containsExactlyInAnyOrder("cluster.secret", "cluster.crt", "coordinator.p12");
    for (File file : keyDirectory.toFile().listFiles()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file.toPath())))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void carriesDataInsideTls() throws Exception {
    CompletableFuture<Socket> accepted = startServer(true);
    Socket transport = new Handshake(keys, 1).authenticateAsClient(client, true);
    transport.getOutputStream().write(42);
    assertThat(accepted.get().getInputStream().read()).isEqualTo(42);
    assertThat(((SSLSocket) transport).getSession().getProtocol()).isEqualTo("TLSv1.3");
  }

  @Test
  void refusesClearTextOffLoopback() {
    CompletableFuture<Socket> accepted = startServer(true);
    assertThatThrownBy(() -> new Handshake(keys, 1).authenticateAsClient(client, false))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(accepted::get).hasMessageContaining("must use TLS");
  }

  @Test
  void refusesAnotherCertificate() {
    CompletableFuture<Socket> accepted = startServer(true);
    assertThatThrownBy(() -> new Handshake(otherKeys, 1).authenticateAsClient(client, true))
        .hasMessageContaining("not this cluster's certificate");
    assertThatThrownBy(accepted::get).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void bothSidesRefuseAnotherSecret() {
    CompletableFuture<Socket> accepted = startServer(false);
    assertThatThrownBy(() -> new Handshake(otherKeys, 1).authenticateAsClient(client, false))
        .hasMessageContaining("different cluster secret");
    assertThatThrownBy(accepted::get).hasMessageContaining("different cluster secret");
  }

  @Test
  void bothSidesNameTheVersions() {
    CompletableFuture<Socket> accepted = startServer(false);
    assertThatThrownBy(() -> new Handshake(keys, 2).authenticateAsClient(client, false))
        .hasMessageContaining("version 1, but this node uses version 2");
    assertThatThrownBy(accepted::get)
        .hasMessageContaining("version 2, but this node uses version 1");
  }
}
