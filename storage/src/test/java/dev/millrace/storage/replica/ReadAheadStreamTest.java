package dev.millrace.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.TransferMeter;
import dev.millrace.storage.replica.Replica.Tier;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadAheadStreamTest {
  private static final int WINDOW_BYTES = 8 << 20;
  private static final byte[] CONTENT = new byte[24 << 20];

  static {
    new Random(1).nextBytes(CONTENT);
  }

  private final ReplicaReader reader = new ReplicaReader(WINDOW_BYTES);
  private final TransferMeter meter = new TransferMeter();
  private final CompletableFuture<Boolean> testEnded = new CompletableFuture<>();

  /** Runs after a replica has filled the array, and before its read returns. */
  private interface ReadHook {
    void onRead(long fileOffset, byte[] bytes) throws IOException;
  }

  @AfterEach
  void releaseBlockedReads() {
    testEnded.complete(true);
    reader.close();
  }

  @Test
  void readsOnlyTheLocalReplicaWhileItIsFast() throws IOException {
    assertReadsContent(
        createHealthyReplica("remote", Tier.REMOTE), createHealthyReplica("local", Tier.LOCAL));
    assertThat(getByteCount("local")).isEqualTo(CONTENT.length);
    assertThat(getByteCount("remote")).isZero();
  }

  @Test
  void readsABlockFromTheFirstReplicaToAnswerButNotFromAnAvoidedOne() throws IOException {
    assertReadsContent(
        createHealthyReplica("avoided", Tier.AVOIDED),
        createReplica("busy", Tier.REMOTE, (_, _) -> testEnded.join()),
        createHealthyReplica("idle", Tier.REMOTE));
    assertThat(getByteCount("idle")).isEqualTo(CONTENT.length);
    assertThat(meter.reads.listTotals())
        .extracting(TransferMeter.HostTotal::host)
        .doesNotContain("avoided");
  }

  @Test
  void leavesTwoReplicasThatStopInMidBlock() throws IOException {
    long stopOffset = ExtentCursor.PROBE_BYTES + (5 << 20) + ChunkPool.CHUNK_BYTES;
    ReadHook stop =
        (offset, _) -> {
          if (offset >= stopOffset) {
            testEnded.join();
          }
        };
    assertReadsContent(
        createReplica("local", Tier.LOCAL, stop),
        createReplica("rack", Tier.SAME_RACK, stop),
        createHealthyReplica("remote", Tier.REMOTE));
    assertThat(getByteCount("local")).isEqualTo(stopOffset);
    assertThat(getByteCount("remote")).isEqualTo(CONTENT.length - stopOffset);
  }

  @Test
  void leavesASlowReplicaAndAvoidsItInTheNextStream() throws IOException {
    Replica slow = createReplica("slow", Tier.LOCAL, (_, _) -> LockSupport.parkNanos(800_000_000));
    Replica remote = createHealthyReplica("remote", Tier.REMOTE);
    assertReadsContent(slow, remote);
    long slowBytes = getByteCount("slow");
    assertThat(slowBytes).isLessThan(WINDOW_BYTES / 8);
    assertReadsContent(slow, remote);
    assertThat(getByteCount("slow")).isEqualTo(slowBytes);
  }

  @Test
  void usesTheFallbackOnlyAfterFailuresAndDeliversNoByteOfAFailedRead() throws IOException {
    ReadHook corrupt =
        (offset, bytes) -> {
          if (offset >= 3 << 20) {
            Arrays.fill(bytes, (byte) 0);
            throw new IOException("checksum error");
          }
        };
    assertReadsContent(
        createHealthyReplica("fallback", Tier.FALLBACK), createReplica("a", Tier.LOCAL, corrupt));
    assertThat(getByteCount("fallback"))
        .isEqualTo(CONTENT.length - ExtentCursor.PROBE_BYTES - (3 << 20));
  }

  @Test
  void failsWhenEveryReplicaHasFailed() {
    ReadHook fail =
        (_, _) -> {
          throw new IOException("connection reset");
        };
    assertThatThrownBy(
            () ->
                assertReadsContent(
                    createReplica("a", Tier.LOCAL, fail), createReplica("b", Tier.FALLBACK, fail)))
        .isInstanceOf(StorageUnavailableException.class)
        .hasMessageContaining("connection reset");
  }

  @Test
  void corruptionIsTransientWhileAReplicaIsUnavailable() {
    var reportCount = new AtomicLong();
    ReadHook corrupt =
        (_, _) -> {
          throw new CorruptReplicaException(
              new IOException("checksum error"), reportCount::incrementAndGet);
        };
    ReadHook fail =
        (_, _) -> {
          throw new IOException("connection refused");
        };
    assertThatThrownBy(
            () ->
                assertReadsContent(
                    createReplica("a", Tier.LOCAL, fail), createReplica("b", Tier.REMOTE, corrupt)))
        .isInstanceOf(StorageUnavailableException.class);
    assertThat(reportCount).hasValue(0);
  }

  @Test
  void stopsRacingOnceAnotherReplicaHasBeenAsLate() throws IOException {
    var raceCount = new AtomicLong();
    ReadHook busy = (_, _) -> LockSupport.parkNanos(1_500_000_000);
    Replica local = createReplica("local", Tier.LOCAL, busy);
    Replica remote =
        createReplica(
            "remote",
            Tier.REMOTE,
            (_, _) -> {
              raceCount.incrementAndGet();
              LockSupport.parkNanos(900_000_000);
            });
    var extent = new Extent(new FileRange(0, 1), List.of(local, remote));
    for (int index = 0; index < 2; index++) {
      try (var input = reader.openExtents(StoragePath.parse("file:/a"), List.of(extent), meter)) {
        assertThat(input.readAllBytes()).containsExactly(CONTENT[0]);
      }
    }
    assertThat(raceCount).hasValueLessThanOrEqualTo(1);
  }

  @Test
  void readsNoFurtherAheadThanItsWindow() throws Exception {
    var readBytes = new AtomicLong();
    Replica replica =
        createReplica("a", Tier.LOCAL, (_, bytes) -> readBytes.addAndGet(bytes.length));
    try (InputStream _ = openContent(replica)) {
      while (readBytes.get() < WINDOW_BYTES * 3 / 4) {
        Thread.sleep(10);
      }
      Thread.sleep(100);
      assertThat(readBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES);
    }
  }

  @Test
  void concatenatesRandomRangesFromUnreliableReplicas() throws IOException {
    var random = new Random(2);
    ReadHook unreliable =
        (_, _) -> {
          if (random.nextInt(10) == 0) {
            throw new IOException("connection reset");
          }
          LockSupport.parkNanos(random.nextInt(100) == 0 ? 400_000_000 : 0);
        };
    List<Replica> replicas =
        List.of(
            createReplica("a", Tier.LOCAL, unreliable),
            createReplica("b", Tier.REMOTE, unreliable),
            createHealthyReplica("fallback", Tier.FALLBACK));
    var expected = new ByteArrayOutputStream();
    List<Extent> extents = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      int length = random.nextInt(1 << random.nextInt(22));
      int offset = random.nextInt(CONTENT.length - length);
      extents.add(new Extent(new FileRange(offset, length), replicas));
      expected.write(CONTENT, offset, length);
    }
    try (InputStream input = reader.openExtents(StoragePath.parse("file:/a"), extents, meter)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected.toByteArray())).isEqualTo(-1);
    }
  }

  private void assertReadsContent(Replica... replicas) throws IOException {
    try (InputStream input = openContent(replicas)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), CONTENT)).isEqualTo(-1);
    }
  }

  private InputStream openContent(Replica... replicas) {
    var extent = new Extent(new FileRange(0, CONTENT.length), List.of(replicas));
    return reader.openExtents(StoragePath.parse("file:/a"), List.of(extent), meter);
  }

  private long getByteCount(String host) {
    return meter.reads.listTotals().stream()
        .filter(total -> total.host().equals(host))
        .mapToLong(TransferMeter.HostTotal::byteCount)
        .sum();
  }

  private static Replica createHealthyReplica(String host, Tier tier) {
    return createReplica(host, tier, (_, _) -> {});
  }

  private static Replica createReplica(String host, Tier tier, ReadHook hook) {
    return new Replica(
        host,
        host,
        tier,
        range ->
            new BulkInputStream() {
              private int fileOffset = (int) range.offset();

              @Override
              public int read(byte[] bytes, int offset, int length) throws IOException {
                System.arraycopy(CONTENT, fileOffset, bytes, offset, length);
                hook.onRead(fileOffset, bytes);
                fileOffset += length;
                return length;
              }
            });
  }
}
