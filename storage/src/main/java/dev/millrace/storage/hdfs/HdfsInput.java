package dev.millrace.storage.hdfs;

import static dev.millrace.storage.hdfs.HdfsErrors.callHadoop;
import static dev.millrace.storage.hdfs.HdfsErrors.runHadoop;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.replica.MissingReplicaException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileEncryptionInfo;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.BlockReader;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.ReplicaCheckingStreams.ReplicaOpener;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file's stored bytes through Hadoop's own stream, which renews tokens and locations and
 * decodes erasure-coded blocks. It uses only replicas that have checksums. Not thread-safe.
 */
final class HdfsInput extends BulkInputStream {
  private final HdfsClient client;
  private final StoragePath path;
  private final @Nullable ErasureCodingPolicy erasureCoding;
  private final DFSInputStream stream;
  private final Map<Long, Set<DatanodeInfo>> corruptNodesByBlockOffset = new HashMap<>();

  /** The corruption that left a block with too few replicas, which no retry changes. */
  private volatile @Nullable ChecksumException fatalCorruption;

  HdfsInput(HdfsClient client, StoragePath path, long offset) throws IOException {
    this.client = client;
    this.path = path;
    LocatedBlocks blocks = client.locateFirstBlocks(path.path());
    erasureCoding = blocks.getErasureCodingPolicy();
    stream = client.openStream(path.path(), blocks, this::openCheckedReader);
    stream.seek(Math.min(offset, stream.getFileLength()));
  }

  /** Returns a stream of the file's content, which is this one outside an encryption zone. */
  InputStream decryptContent() throws IOException {
    FileEncryptionInfo encryption = stream.getFileEncryptionInfo();
    return encryption == null
        ? this
        : client.decryptKey(encryption).decryptInput(this, stream.getPos());
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws StorageException {
    try {
      return callHadoop(path, () -> readStream(bytes, offset, length));
    } catch (StorageException e) {
      ChecksumException corruption = fatalCorruption;
      if (corruption == null && !(e instanceof StorageUnavailableException)) {
        throw e;
      }
      // In this order, one of the two calls sees a DataNode that returns between them.
      boolean mayLackLocations = callHadoop(path, client::mayHaveUnlistedReplicas);
      LocatedBlock block = callHadoop(path, this::locateCurrentBlock).orElse(null);
      // The NameNode omits a group's corrupt blocks from its locations until too few others remain.
      // A truncated replica gives no checksum error, but the DataNode's block scanner reports it.
      if (block == null || (corruption == null && !block.isCorrupt())) {
        throw e;
      }
      if ((erasureCoding == null || corruption == null)
          && callHadoop(path, () -> mayHaveUntriedReplica(block, mayLackLocations))) {
        throw new MissingReplicaException(
            "Cannot read %s: a replica of the block at offset %d is corrupt, and others that may be intact are unreachable"
                .formatted(path, block.getStartOffset()),
            e);
      }
      throw new StorageException(
          "Cannot read %s: too few replicas of a block can be verified (%s)"
              .formatted(
                  path,
                  corruption == null
                      ? "the NameNode has marked it corrupt"
                      : corruption.getMessage()),
          e);
    }
  }

  @Override
  public void close() throws StorageException {
    runHadoop(path, stream::close);
  }

  private Optional<LocatedBlock> locateCurrentBlock() throws IOException {
    return client
        .locateBlocks(path.path(), new FileRange(stream.getPos(), 1))
        .getLocatedBlocks()
        .stream()
        .findFirst();
  }

  /** The NameNode lists no replica of a dead DataNode, and one may have returned since the read. */
  private boolean mayHaveUntriedReplica(LocatedBlock block, boolean mayLackLocations)
      throws IOException {
    if (erasureCoding == null && !block.isCorrupt() && !areAllLocationsCorrupt(block)) {
      return true;
    }
    long expectedCount =
        erasureCoding == null
            ? client.findStatus(path.path()).map(HdfsFileStatus::getReplication).orElse((short) 0)
            : erasureCoding.getNumParityUnits()
                + Math.min(
                    erasureCoding.getNumDataUnits(),
                    Math.ceilDiv(block.getBlockSize(), erasureCoding.getCellSize()));
    return block.getLocations().length < expectedCount && mayLackLocations;
  }

  private synchronized boolean areAllLocationsCorrupt(LocatedBlock block) {
    return corruptNodesByBlockOffset
        .getOrDefault(block.getStartOffset(), Set.of())
        .containsAll(List.of(block.getLocations()));
  }

  private int readStream(byte[] bytes, int offset, int length) throws IOException {
    try {
      return stream.read(bytes, offset, length);
    } catch (NullPointerException e) {
      // Hadoop 3.5 closes a striped stream that lacks too many blocks, and then retries the read.
      if (erasureCoding == null) {
        throw e;
      }
      throw new IOException("too few blocks of an erasure-coded group are readable", e);
    }
  }

  private BlockReader openCheckedReader(
      ReplicaOpener opener, LocatedBlock block, DatanodeInfo node, StorageType storageType)
      throws IOException {
    BlockReader reader;
    try {
      reader = client.openCheckedReader(opener, node, storageType);
    } catch (ChecksumException e) {
      throw recordCorruption(block, node, e);
    }
    // Hadoop's final exception does not tell a corrupt replica from an unreachable one.
    InvocationHandler recorder =
        (_, method, arguments) -> {
          try {
            return method.invoke(reader, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException() instanceof ChecksumException mismatch
                ? recordCorruption(block, node, mismatch)
                : e.getTargetException();
          }
        };
    return (BlockReader)
        Proxy.newProxyInstance(
            BlockReader.class.getClassLoader(), new Class<?>[] {BlockReader.class}, recorder);
  }

  /** The threads that read the blocks of an erasure-coded group call this too. */
  private synchronized ChecksumException recordCorruption(
      LocatedBlock block, DatanodeInfo node, ChecksumException corruption) {
    // Those blocks all have the group's offset.
    Set<DatanodeInfo> corruptNodes =
        corruptNodesByBlockOffset.computeIfAbsent(block.getStartOffset(), _ -> new HashSet<>());
    corruptNodes.add(node);
    int redundantCount =
        erasureCoding == null ? block.getLocations().length - 1 : erasureCoding.getNumParityUnits();
    if (corruptNodes.size() > redundantCount) {
      fatalCorruption = corruption;
    }
    return corruption;
  }
}
