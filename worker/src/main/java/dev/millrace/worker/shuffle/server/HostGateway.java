package dev.millrace.worker.shuffle.server;

import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.Sibling;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.ShuffleLimits;
import dev.millrace.worker.shuffle.ShuffleSockets;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers for all workers of this host in one response. It pulls a whole block of partitions from
 * each of them once, and serves that block's reducers from memory. Thread-safe.
 */
final class HostGateway {
  private static final Logger LOG = LoggerFactory.getLogger(HostGateway.class);
  private static final int MAX_BLOCK_COUNT = 8;
  private static final long MAX_CACHED_BYTES = 64 << 20;
  private static final int MAX_SEGMENT_BYTES = 256 << 10;
  private static final int PULL_TIMEOUT_MILLIS = 30_000;

  private record BlockKey(JobKey job, int firstPartition) {}

  /**
   * One request to a sibling. Its result holds, for each map that arrived, the block's segments.
   */
  private record Pull(
      Block block, long startNanos, CompletableFuture<Map<OutputKey, byte[][]>> result) {}

  private static final class Block {
    final Map<OutputKey, Pull> pulls = new HashMap<>();
    final AtomicLong memoryBytes = new AtomicLong();
    volatile long lastProgressNanos = System.nanoTime();
  }

  private final String host;
  private final LinkedHashMap<BlockKey, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);

  /** Creates a gateway that connects to no host but {@code host}, its own. */
  HostGateway(String host) {
    this.host = host;
  }

  void writeSegments(JobOutputs job, FetchRequest request, ResponseWriter response)
      throws IOException {
    List<OutputKey> maps = OutputKey.parseList(request.getMaps());
    if (request.getSiblingsList().stream()
            .mapToLong(sibling -> Integer.toUnsignedLong(sibling.getMapCount()))
            .sum()
        != maps.size()) {
      throw new ProtocolException("the siblings' map counts do not add up to " + maps.size());
    }
    List<Pull> pulls = startPulls(job, request, maps);
    for (int i = 0; i < maps.size(); i++) {
      byte[][] segments = waitForPull(pulls.get(i)).get(maps.get(i));
      if (segments == null) {
        response.writeMissingSegment();
      } else {
        byte[] segment = segments[request.getPartition() % ShuffleLimits.GATEWAY_BLOCK_PARTITIONS];
        response.writeSegment(segment, 0, segment.length);
      }
    }
  }

  synchronized void removeJob(JobKey job) {
    blocks.keySet().removeIf(key -> key.job().equals(job));
  }

  /** Returns each map's pull, having started those that no earlier request started. */
  private synchronized List<Pull> startPulls(
      JobOutputs job, FetchRequest request, List<OutputKey> maps) {
    int firstPartition =
        request.getPartition() - request.getPartition() % ShuffleLimits.GATEWAY_BLOCK_PARTITIONS;
    int partitionCount =
        Math.min(
            ShuffleLimits.GATEWAY_BLOCK_PARTITIONS,
            job.getDefinition().getReducerCount() - firstPartition);
    Block block =
        blocks.computeIfAbsent(
            new BlockKey(job.getDefinition().getJob(), firstPartition), _ -> new Block());
    evictBlocks();
    int start = 0;
    for (Sibling sibling : request.getSiblingsList()) {
      List<OutputKey> missing = new ArrayList<>(maps.subList(start, start + sibling.getMapCount()));
      start += sibling.getMapCount();
      missing.removeIf(block.pulls::containsKey);
      if (!missing.isEmpty()) {
        FetchRequest pullRequest =
            FetchRequest.newBuilder()
                .setSourceWorkerId(sibling.getWorkerId())
                .setEncrypted(request.getEncrypted())
                .setPartition(firstPartition)
                .setExtraPartitionCount(partitionCount - 1)
                .setMaps(OutputKey.serializeList(missing))
                .build();
        Pull pull =
            new Pull(
                block,
                System.nanoTime(),
                CompletableFuture.supplyAsync(
                    () ->
                        pullSegments(sibling.getPort(), job.getKeys(), pullRequest, missing, block),
                    Thread::startVirtualThread));
        missing.forEach(key -> block.pulls.put(key, pull));
      }
    }
    return maps.stream().map(key -> Objects.requireNonNull(block.pulls.get(key))).toList();
  }

  private void evictBlocks() {
    long totalBytes = blocks.values().stream().mapToLong(block -> block.memoryBytes.get()).sum();
    while (blocks.size() > MAX_BLOCK_COUNT
        || (blocks.size() > 1 && totalBytes > MAX_CACHED_BYTES)) {
      // Exhausting the block's allowance also stops its pulls.
      totalBytes -=
          blocks
              .pollFirstEntry()
              .getValue()
              .memoryBytes
              .getAndSet(ShuffleLimits.MAX_GATEWAY_BLOCK_BYTES);
    }
  }

  private Map<OutputKey, byte[][]> pullSegments(
      int port, ShuffleKeys keys, FetchRequest request, List<OutputKey> maps, Block block) {
    Map<OutputKey, byte[][]> segmentsByMap = new HashMap<>();
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      DataInputStream input =
          ShuffleSockets.openResponse(
              socket, host, port, keys.signRequest(request), PULL_TIMEOUT_MILLIS);
      for (OutputKey key : maps) {
        byte[][] segments = new byte[request.getExtraPartitionCount() + 1][];
        for (int i = 0; i < segments.length; i++) {
          segments[i] = readSegment(input, block);
        }
        segmentsByMap.put(key, segments);
        block.lastProgressNanos = System.nanoTime();
      }
    } catch (IOException e) {
      LOG.debug("Cannot pull segments from {}", request.getSourceWorkerId(), e);
    }
    return segmentsByMap;
  }

  private static byte[] readSegment(DataInputStream input, Block block) throws IOException {
    long length = input.readLong();
    if (length < 0
        || length > MAX_SEGMENT_BYTES
        || block.memoryBytes.addAndGet(length) > ShuffleLimits.MAX_GATEWAY_BLOCK_BYTES) {
      throw new IOException(
          "a segment of " + length + " bytes does not fit in the gateway's cache");
    }
    byte[] segment = new byte[(int) length];
    input.readFully(segment);
    return segment;
  }

  /** Keeps waiting while other pulls advance: on an overloaded host direct fetches are slower. */
  private static Map<OutputKey, byte[][]> waitForPull(Pull pull) throws InterruptedIOException {
    while (true) {
      long nowNanos = System.nanoTime();
      long remainingNanos =
          ShuffleLimits.GATEWAY_TIMEOUT.toNanos()
              - Math.min(nowNanos - pull.startNanos(), nowNanos - pull.block().lastProgressNanos);
      try {
        return pull.result().get(remainingNanos, TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (remainingNanos <= 0) {
          return Map.of();
        }
      } catch (ExecutionException e) {
        return Map.of();
      } catch (InterruptedException e) {
        throw new InterruptedIOException();
      }
    }
  }
}
