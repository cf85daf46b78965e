package dev.millrace.storage.replica;

import dev.millrace.storage.FileRange;
import dev.millrace.storage.StoragePath;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** A file in memory with three replicas, each block on the first servers that are not excluded. */
final class FakeNewFile implements NewFile {
  /** Not a multiple of the chunk size. */
  static final int BLOCK_BYTES = (4 << 20) + 512;

  enum Operation {
    CONNECT,
    SEND,
    HEARTBEAT,
    SYNC
  }

  /** Runs before an operation takes effect. */
  interface Hook {
    void beforeOperation(StoredReplica replica, Operation operation)
        throws IOException, InterruptedException;
  }

  /** One server's replica of one block. */
  final class StoredReplica implements ReplicaChannel {
    final String server;
    final int blockIndex;
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    volatile boolean durable;
    volatile boolean closed;
    int maxUnsyncedBytes;
    private int syncedBytes;
    private int pendingSyncCount;
    private boolean ended;

    StoredReplica(String server, int blockIndex) {
      this.server = server;
      this.blockIndex = blockIndex;
    }

    @Override
    public void sendChunk(byte[] chunk, boolean sync) throws IOException {
      runHook(Operation.SEND);
      bytes.write(chunk);
      maxUnsyncedBytes = Math.max(maxUnsyncedBytes, bytes.size() - syncedBytes);
      if (sync) {
        syncedBytes = bytes.size();
        pendingSyncCount++;
      }
    }

    @Override
    public void sendHeartbeat() throws IOException {
      runHook(Operation.HEARTBEAT);
    }

    @Override
    public void sendEnd() {
      ended = true;
      pendingSyncCount++;
    }

    @Override
    public void awaitSync() throws IOException {
      runHook(Operation.SYNC);
      pendingSyncCount--;
      durable = ended && pendingSyncCount == 0;
    }

    @Override
    public void close() {
      closed = true;
    }

    private void runHook(Operation operation) throws IOException {
      try {
        hook.beforeOperation(this, operation);
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
    }
  }

  final List<StoredReplica> replicas = new CopyOnWriteArrayList<>();
  final AtomicLong copiedBytes = new AtomicLong();

  /** The replicas that were durable when the file was completed. */
  List<StoredReplica> completedReplicas = List.of();

  long completedLength = -1;
  int blockCount;
  private final List<String> servers;
  private final Hook hook;

  FakeNewFile(List<String> servers, Hook hook) {
    this.servers = servers;
    this.hook = hook;
  }

  @Override
  public StoragePath getPath() {
    return new StoragePath("hdfs", "", "/file");
  }

  @Override
  public long getBlockBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public int getReplication() {
    return 3;
  }

  @Override
  public Block addBlock(Set<String> avoidedServers) {
    int blockIndex = blockCount++;
    return new Block() {
      @Override
      public List<ReplicaTarget> listTargets() {
        return listOtherTargets(avoidedServers.containsAll(servers) ? Set.of() : avoidedServers);
      }

      @Override
      public Optional<ReplicaTarget> findAdditionalTarget(
          Set<String> keptServers, Set<String> excludedServers) {
        return listOtherTargets(excludedServers).stream().findFirst();
      }

      private List<ReplicaTarget> listOtherTargets(Set<String> excludedServers) {
        return servers.stream()
            .filter(server -> !excludedServers.contains(server))
            .limit(getReplication())
            .map(
                server ->
                    new ReplicaTarget(server, server, () -> createReplica(server, blockIndex)))
            .toList();
      }
    };
  }

  @Override
  public InputStream openStoredRange(FileRange range, Set<String> sources) {
    copiedBytes.addAndGet(range.length());
    StoredReplica source =
        replicas.stream()
            .filter(replica -> replica.blockIndex == range.offset() / BLOCK_BYTES)
            .filter(replica -> replica.durable && sources.contains(replica.server))
            .findFirst()
            .orElseThrow();
    return new ByteArrayInputStream(
        source.bytes.toByteArray(), (int) (range.offset() % BLOCK_BYTES), (int) range.length());
  }

  @Override
  public void completeFile(long length) {
    completedLength = length;
    completedReplicas = replicas.stream().filter(replica -> replica.durable).toList();
  }

  @Override
  public void close() {}

  private StoredReplica createReplica(String server, int blockIndex) throws IOException {
    var replica = new StoredReplica(server, blockIndex);
    replica.runHook(Operation.CONNECT);
    replicas.add(replica);
    return replica;
  }
}
