package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.datatransfer.PipelineAck;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.util.DataChecksum;
import org.junit.jupiter.api.Test;

class DataNodeChannelTest {
  /** A writer sends one each second while its task has no output. */
  private static final int HEARTBEAT_COUNT = 100_000;

  /** The default size of a socket's receive buffer on Linux. */
  private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  @Test
  void acknowledgementsOfHeartbeatsDoNotFillTheConnection() throws IOException {
    var replies = new ByteArrayOutputStream();
    writeAcknowledgement(replies, 0);
    for (int index = 0; index < HEARTBEAT_COUNT; index++) {
      writeAcknowledgement(replies, -1);
    }
    writeAcknowledgement(replies, 1);
    var input = new ByteArrayInputStream(replies.toByteArray());
    var peer =
        (Peer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Peer.class},
                (_, method, _) ->
                    method.getName().equals("getInputStream")
                        ? input
                        : OutputStream.nullOutputStream());
    var channel =
        new DataNodeChannel(peer, DataChecksum.newDataChecksum(DataChecksum.Type.CRC32C, 512));

    channel.sendChunk(new byte[512], /* sync= */ true);
    for (int index = 0; index < HEARTBEAT_COUNT; index++) {
      channel.sendHeartbeat();
    }
    assertThat(input.available()).isLessThan(RECEIVE_BUFFER_BYTES);

    channel.sendEnd();
    channel.awaitSync();
    assertThat(input.available()).isPositive();
    channel.awaitSync();
    assertThat(input.available()).isZero();
  }

  private static void writeAcknowledgement(OutputStream output, long sequenceNumber)
      throws IOException {
    int header = PipelineAck.combineHeader(PipelineAck.ECN.DISABLED, Status.SUCCESS);
    new PipelineAck(sequenceNumber, new int[] {header}).write(output);
  }
}
