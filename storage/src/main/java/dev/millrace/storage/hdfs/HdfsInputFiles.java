package dev.millrace.storage.hdfs;

import static dev.millrace.storage.hdfs.HdfsErrors.callHadoop;

import dev.millrace.storage.FileRange;
import dev.millrace.storage.InputChangedException;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.PinnedFile;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.TransferMeter;
import dev.millrace.storage.replica.Extent;
import dev.millrace.storage.replica.Replica;
import dev.millrace.storage.replica.ReplicaReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcNoSuchMethodException;
import org.jspecify.annotations.Nullable;

/** Opens pinned input files, and resolves their ranges to blocks and replicas. Thread-safe. */
final class HdfsInputFiles implements AutoCloseable {
  /** A located status lists all blocks, which for a longer file costs more than a second call. */
  private static final long MAX_LOCATED_FILE_BYTES = 2L << 30;

  private final Storage storage;
  private final DFSClient client;
  private final DataNodeReplicas dataNodes;
  private final ReplicaReader reader = new ReplicaReader();

  HdfsInputFiles(Storage storage, DFSClient client, Configuration configuration)
      throws IOException {
    this.storage = storage;
    this.client = client;
    dataNodes = new DataNodeReplicas(client, configuration);
  }

  PinnedFile openPinnedFile(InputFile file, List<String> avoidedHosts, TransferMeter meter)
      throws StorageException {
    LocatedBlocks allBlocks = verifyAndLocateFile(file);
    return ranges ->
        reader.openExtents(
            file.path(),
            callHadoop(file.path(), () -> listExtents(file, allBlocks, ranges, avoidedHosts)),
            meter);
  }

  @Override
  public void close() {
    reader.close();
  }

  /** Compares the file with the manifest. Returns its blocks if the same call could list them. */
  private @Nullable LocatedBlocks verifyAndLocateFile(InputFile file) throws StorageException {
    if (file.length() <= MAX_LOCATED_FILE_BYTES) {
      HdfsLocatedFileStatus status = callHadoop(file.path(), () -> locateFile(file)).orElse(null);
      if (status != null
          && Long.toString(status.getFileId()).equals(file.fileId())
          && status.getLen() == file.length()
          && TimeUnit.MILLISECONDS.toNanos(status.getModificationTime())
              == file.modificationTimeNanos()) {
        return status.getLocatedBlocks();
      }
    }
    file.verifyUnchanged(storage);
    return null;
  }

  private Optional<HdfsLocatedFileStatus> locateFile(InputFile file) throws IOException {
    try {
      return Optional.ofNullable(client.getLocatedFileInfo(file.path().path(), true));
    } catch (RemoteException e) {
      if (e.unwrapRemoteException() instanceof RpcNoSuchMethodException) {
        return Optional.empty(); // HDFS has this call since 3.1.
      }
      throw e;
    }
  }

  private List<Extent> listExtents(
      InputFile file,
      @Nullable LocatedBlocks allBlocks,
      List<FileRange> ranges,
      List<String> avoidedHosts)
      throws IOException {
    if (ranges.isEmpty()) {
      return List.of();
    }
    LocatedBlocks blocks = allBlocks == null ? locateRanges(file, ranges) : allBlocks;
    // Hadoop's own stream renews tokens and locations, decrypts, and decodes erasure-coded blocks.
    var fallback =
        new Replica(
            "", "", Replica.Tier.FALLBACK, range -> storage.openFile(file.path(), range.offset()));
    boolean isPlain =
        blocks.getFileEncryptionInfo() == null && blocks.getErasureCodingPolicy() == null;
    List<Extent> extents = new ArrayList<>();
    for (FileRange range : ranges) {
      for (long offset = range.offset(); offset < range.getEnd(); ) {
        int blockIndex = blocks.findBlock(offset);
        if (blockIndex < 0) {
          throw new InputChangedException(file.path(), "it has no block at offset " + offset);
        }
        LocatedBlock block = blocks.get(blockIndex);
        long endOffset = Math.min(range.getEnd(), block.getStartOffset() + block.getBlockSize());
        List<Replica> replicas = new ArrayList<>();
        if (isPlain) {
          replicas.addAll(dataNodes.listReplicas(file.path().path(), block, avoidedHosts));
        }
        replicas.add(fallback);
        extents.add(new Extent(new FileRange(offset, endOffset - offset), replicas));
        offset = endOffset;
      }
    }
    return extents;
  }

  private LocatedBlocks locateRanges(InputFile file, List<FileRange> ranges) throws IOException {
    long offset = ranges.stream().mapToLong(FileRange::offset).min().orElseThrow();
    long endOffset = ranges.stream().mapToLong(FileRange::getEnd).max().orElseThrow();
    return client.getLocatedBlocks(file.path().path(), offset, endOffset - offset);
  }
}
