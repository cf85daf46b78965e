package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The client of a cluster needs no access to a backfill's table on HDFS. */
class RemoteBackfillTest extends LocalRunFixture {
  @Test
  void clientDoesNotConnectToTheOutputsNameNode() throws IOException {
    writeInput("a", "d1\t5\n");
    try (var nameNode = ServerSocketChannel.open();
        var unusedPort = new Socket()) {
      unusedPort.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      nameNode.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      nameNode.configureBlocking(false);
      String uri =
          "hdfs://127.0.0.1:%d/table/column_1=d1".formatted(nameNode.socket().getLocalPort());

      Outcome outcome =
          runCommand(
              List.of("run", "--mapper=cat", "--input", input, "--output", uri),
              "--partition-by=column_1",
              "--cluster=http://127.0.0.1:" + unusedPort.getLocalPort(),
              "--token-file=" + writeFile("token", "token"),
              "--retry-timeout=100ms");

      assertThat(outcome.stderr()).contains("Job ID: ");
      assertThat(nameNode.accept()).as("a connection to the NameNode").isNull();
    }
  }
}
