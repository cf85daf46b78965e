package dev.millrace.storage.hdfs;

import dev.millrace.storage.replica.ReplicaChannel;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.datatransfer.DataTransferProtoUtil;
import org.apache.hadoop.hdfs.protocol.datatransfer.PacketHeader;
import org.apache.hadoop.hdfs.protocol.datatransfer.PipelineAck;
import org.apache.hadoop.hdfs.protocol.datatransfer.Sender;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.util.DataChecksum;

/**
 * Writes a replica with the data transfer protocol of HDFS, as a pipeline of one DataNode. That
 * DataNode verifies the checksums, and acknowledges a packet with the sync flag after the sync.
 */
final class DataNodeChannel implements ReplicaChannel {
  private static final long HEARTBEAT_SEQUENCE_NUMBER = -1;

  /** A DataNode drops a writer whose unread acknowledgements have filled the connection. */
  private static final int MAX_UNREAD_HEARTBEAT_COUNT = 1_000;

  private final Peer peer;
  private final DataChecksum checksum;
  private final DataOutputStream output;
  private final InputStream input;
  private final Queue<Long> syncSequenceNumbers = new ArrayDeque<>();
  private long nextSequenceNumber;
  private long offsetInBlock;
  private long acknowledgedSequenceNumber = -1;
  private int unreadHeartbeatCount;

  DataNodeChannel(Peer peer, DataChecksum checksum) throws IOException {
    this.peer = peer;
    this.checksum = checksum;
    output = new DataOutputStream(new BufferedOutputStream(peer.getOutputStream()));
    input = new BufferedInputStream(peer.getInputStream());
  }

  /** Creates the replica, for which the DataNode reserves the length of {@code block}. */
  void createReplica(
      LocatedBlock block, StorageType storageType, String clientName, CachingStrategy caching)
      throws IOException {
    new Sender(output)
        .writeBlock(
            block.getBlock(),
            storageType,
            block.getBlockToken(),
            clientName,
            /* targets= */ new DatanodeInfo[0],
            /* targetStorageTypes= */ new StorageType[0],
            /* source= */ null,
            BlockConstructionStage.PIPELINE_SETUP_CREATE,
            /* pipelineSize= */ 1,
            /* minBytesRcvd= */ 0,
            /* maxBytesRcvd= */ 0,
            /* latestGenerationStamp= */ 0,
            checksum,
            caching,
            /* allowLazyPersist= */ false,
            /* pinning= */ false,
            /* targetPinnings= */ null,
            /* storageId= */ null,
            /* targetStorageIds= */ new String[0]);
    DataTransferProtoUtil.checkBlockOpStatus(
        BlockOpResponseProto.parseFrom(PBHelperClient.vintPrefixed(input)),
        "cannot create a replica of " + block.getBlock());
  }

  @Override
  public void sendChunk(byte[] chunk, boolean sync) throws IOException {
    sendPacket(nextSequenceNumber++, chunk, sync, /* isLast= */ false);
  }

  @Override
  public void sendHeartbeat() throws IOException {
    sendPacket(HEARTBEAT_SEQUENCE_NUMBER, new byte[0], /* sync= */ false, /* isLast= */ false);
    unreadHeartbeatCount++;
    while (unreadHeartbeatCount > MAX_UNREAD_HEARTBEAT_COUNT) {
      readAcknowledgement();
    }
  }

  @Override
  public void sendEnd() throws IOException {
    sendPacket(nextSequenceNumber++, new byte[0], /* sync= */ true, /* isLast= */ true);
  }

  @Override
  public void awaitSync() throws IOException {
    long sequenceNumber = syncSequenceNumbers.remove();
    while (acknowledgedSequenceNumber < sequenceNumber) {
      readAcknowledgement();
    }
  }

  @Override
  public void close() throws IOException {
    peer.close();
  }

  private void readAcknowledgement() throws IOException {
    var acknowledgement = new PipelineAck();
    acknowledgement.readFields(input);
    Status status = PipelineAck.getStatusFromHeader(acknowledgement.getHeaderFlag(0));
    if (status != Status.SUCCESS) {
      throw new IOException("the DataNode replied with the status " + status);
    }
    if (acknowledgement.getSeqno() == HEARTBEAT_SEQUENCE_NUMBER) {
      unreadHeartbeatCount--;
    } else {
      acknowledgedSequenceNumber = acknowledgement.getSeqno();
    }
  }

  private void sendPacket(long sequenceNumber, byte[] data, boolean sync, boolean isLast)
      throws IOException {
    byte[] checksums =
        new byte
            [Math.ceilDiv(data.length, checksum.getBytesPerChecksum())
                * checksum.getChecksumSize()];
    checksum.calculateChunkedSums(data, 0, data.length, checksums, 0);
    int packetLength = Integer.BYTES + checksums.length + data.length;
    new PacketHeader(packetLength, offsetInBlock, sequenceNumber, isLast, data.length, sync)
        .write(output);
    output.write(checksums);
    output.write(data);
    output.flush();
    offsetInBlock += data.length;
    if (sync) {
      syncSequenceNumbers.add(sequenceNumber);
    }
  }
}
