package dev.millrace.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.TaskLog;
import dev.millrace.protocol.security.ClusterKeys;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class MessageConnectionTest {
  private static final HostPort ANY_PORT = new HostPort("127.0.0.1", 0);
  private ClusterKeys keys;

  @BeforeEach
  void generateSecret(@TempDir Path directory) throws IOException {
    ClusterKeys.generateSecretIfAbsent(directory);
    keys = ClusterKeys.load(directory);
  }

  private MessageServer startEchoServer() throws IOException {
    return MessageServer.<TaskLog, TaskLog>start(
        ANY_PORT,
        keys,
        TaskLog.parser(),
        connection -> {
          while (true) {
            connection.send(connection.receive());
          }
        });
  }

  private MessageConnection<TaskLog, TaskLog> connectTo(MessageServer server) throws IOException {
    return MessageConnection.connect(
        new HostPort(ANY_PORT.host(), server.getPort()),
        keys,
        TaskLog.parser(),
        Duration.ofSeconds(30));
  }

  private static TaskLog createMessage(int byteCount) {
    return TaskLog.newBuilder().setText(ByteString.copyFrom(new byte[byteCount])).build();
  }

  @Test
  void deliversMessagesInOrder() throws IOException {
    try (MessageServer server = startEchoServer();
        var connection = connectTo(server)) {
      IntStream.range(0, 300).forEach(i -> connection.send(createMessage(i * i)));
      for (int i = 0; i < 300; i++) {
        assertThat(connection.receive()).isEqualTo(createMessage(i * i));
      }
    }
  }

  @Test
  void sendAndFlushDeliverTheQueuedMessagesInOrder() throws IOException {
    try (MessageServer server = startEchoServer();
        var connection = connectTo(server)) {
      connection.queueMessage(createMessage(1));
      connection.send(createMessage(2));
      assertThat(connection.receive()).isEqualTo(createMessage(1));
      assertThat(connection.receive()).isEqualTo(createMessage(2));
      connection.queueMessage(createMessage(3));
      connection.flush();
      assertThat(connection.receive()).isEqualTo(createMessage(3));
    }
  }

  @Test
  void closesInsteadOfQueueingWithoutLimit() throws IOException {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    try (MessageServer server =
            MessageServer.start(ANY_PORT, keys, TaskLog.parser(), _ -> finished.join());
        var connection = connectTo(server)) {
      TaskLog message = createMessage(1 << 20);
      IntStream.range(0, 256).forEach(_ -> connection.send(message));
      assertThatThrownBy(connection::receive).isInstanceOf(SocketException.class);
    } finally {
      finished.complete(null);
    }
  }

  @Test
  void serverSurvivesRandomBytes() throws IOException {
    Random random = new Random(2);
    try (MessageServer server = startEchoServer()) {
      for (int i = 0; i < 200; i++) {
        byte[] bytes = new byte[random.nextInt(200)];
        random.nextBytes(bytes);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
          socket.getOutputStream().write(bytes);
        }
      }
      try (var connection = connectTo(server)) {
        connection.send(createMessage(1));
        assertThat(connection.receive()).isEqualTo(createMessage(1));
      }
    }
  }

  @Test
  void damagedFramesFailOnlyWithIoException() throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    Frames.writeFrame(
        new DataOutputStream(frame),
        createMessage(10).toBuilder().setAttempt(AttemptId.newBuilder().setEpoch(3)).build());
    assertThatThrownBy(() -> parseFrame(new byte[] {0, 0, 4, 1}))
        .hasMessageContaining("1025 bytes exceeds the limit of 1024");
    Random random = new Random(3);
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Arrays.copyOf(frame.toByteArray(), 1 + random.nextInt(2 * frame.size()));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Throwable failure = catchThrowable(() -> parseFrame(bytes));
      assertThat(failure == null || failure instanceof IOException).as("%s", failure).isTrue();
    }
  }

  private static void parseFrame(byte[] bytes) throws IOException {
    Frames.readFrame(new DataInputStream(new ByteArrayInputStream(bytes)), TaskLog.parser(), 1024);
  }
}
