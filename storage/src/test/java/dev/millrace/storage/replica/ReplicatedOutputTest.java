package dev.millrace.storage.replica;

import static dev.millrace.storage.replica.FakeNewFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.TransferMeter;
import dev.millrace.storage.replica.FakeNewFile.Hook;
import dev.millrace.storage.replica.FakeNewFile.Operation;
import dev.millrace.storage.replica.FakeNewFile.StoredReplica;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ReplicatedOutputTest {
  private static final int WINDOW_BYTES = 2 << 20;
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;
  private static final int TIMEOUT_MILLIS = 100;
  private static final List<String> SERVERS = List.of("a", "b", "c", "d", "e", "f");
  private static final byte[] CONTENT = new byte[3 * BLOCK_BYTES + 1];

  static {
    new Random(1).nextBytes(CONTENT);
  }

  private final CountDownLatch resumed = new CountDownLatch(1);
  private ReplicaWriter writer =
      new ReplicaWriter(WINDOW_BYTES, SYNC_INTERVAL_BYTES, TIMEOUT_MILLIS);

  @AfterEach
  void verifyWindowsAreReleased() {
    resumed.countDown();
    writer.close();
    assertThat(writer.bufferedBytes).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256 << 10, BLOCK_BYTES - 1, BLOCK_BYTES, 3 * BLOCK_BYTES + 1})
  void syncsThreeReplicasAtEachInterval(int length) throws IOException {
    disableRaces();
    var file = new FakeNewFile(SERVERS, (_, _) -> {});
    assertStoresContent(file, length, 3);
    assertThat(file.replicas)
        .hasSize(3 * file.blockCount)
        .allMatch(replica -> replica.maxUnsyncedBytes <= SYNC_INTERVAL_BYTES);
    assertThat(file.copiedBytes).hasValue(0);
  }

  @Test
  void sendsTheNextBlockWhileThePreviousOneIsBeingSynced() throws IOException {
    disableRaces();
    Hook hook =
        (replica, operation) -> {
          if (replica.blockIndex == 1 && operation == Operation.SEND) {
            resumed.countDown();
          } else if (replica.bytes.size() == BLOCK_BYTES) {
            resumed.await();
          }
        };
    assertStoresContent(new FakeNewFile(SERVERS, hook), CONTENT.length, 3);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONNECT", "SEND", "SYNC"})
  void replacesASilentServerAndAvoidsItInTheNextFile(Operation operation) throws Exception {
    var file = new FakeNewFile(SERVERS, pauseServers(operation, "b"));
    assertStoresContent(file, CONTENT.length, 3);
    waitUntil(() -> file.replicas.stream().allMatch(replica -> replica.closed));
    assertThat(writer.avoidedServers.listServers(System.nanoTime())).contains("b");
    var next = new FakeNewFile(List.of("b", "x", "y", "z", "w"), (_, _) -> {});
    assertStoresContent(next, 1, 3);
    assertThat(next.replicas).noneMatch(replica -> replica.server.equals("b"));
  }

  @Test
  void replacesTwoSilentServersOfASmallFileFromMemory() throws IOException {
    var file = new FakeNewFile(SERVERS, pauseServers(Operation.SYNC, "a", "c"));
    assertStoresContent(file, 100_000, 3);
    assertThat(file.copiedBytes).hasValue(0);
  }

  @Test
  void leavesAServerWhoseLinkIsSlow() throws IOException {
    Hook hook = (replica, _) -> Thread.sleep(replica.server.equals("b") ? 500 : 0);
    var file = new FakeNewFile(SERVERS, hook);
    assertStoresContent(file, CONTENT.length, 3);
    assertThat(file.completedReplicas).noneMatch(replica -> replica.server.equals("b"));
  }

  @Test
  void addsNoReplicaWhileAllServersAreEquallyBusy() throws IOException {
    Hook hook =
        (_, operation) -> Thread.sleep(operation == Operation.SYNC ? 10 * TIMEOUT_MILLIS : 0);
    var file = new FakeNewFile(SERVERS, hook);
    assertStoresContent(file, SYNC_INTERVAL_BYTES - 1, 3);
    assertThat(file.replicas).hasSize(3);
  }

  @Test
  void addsNoReplicaWhileTheWritersOwnLinkIsSaturated() throws IOException {
    writer = new ReplicaWriter(WINDOW_BYTES, BLOCK_BYTES, 400);
    Hook hook = (replica, _) -> Thread.sleep(replica.server.equals("a") ? 0 : 60);
    var file = new FakeNewFile(SERVERS, hook);
    assertStoresContent(file, BLOCK_BYTES, 3);
    assertThat(file.replicas).hasSize(3);
  }

  @Test
  void finishesWithTwoReplicasIfNoServerCanReplaceTheThirdWhichThenCatchesUp() throws Exception {
    var file = new FakeNewFile(List.of("a", "b", "c"), pauseServers(Operation.SEND, "c"));
    assertStoresContent(file, BLOCK_BYTES, 2);
    resumed.countDown();
    waitUntil(() -> file.replicas.stream().allMatch(replica -> replica.durable));
    assertThat(file.replicas).hasSize(3).allMatch(replica -> hasContent(replica, BLOCK_BYTES));
  }

  @Test
  void failsIfOnlyOneReplicaIsSynced() {
    var file = new FakeNewFile(List.of("a", "b", "c"), failServers(Operation.SYNC, 0, "a", "c"));
    assertThatThrownBy(() -> assertStoresContent(file, 1, 0))
        .isInstanceOf(StorageUnavailableException.class)
        .hasMessageContaining("connection reset");
    assertThat(file.completedLength).isNegative();
  }

  @Test
  void failsEveryLaterCallIfAllReplicasFailAfterTheWindowHasMovedOn() {
    disableRaces();
    var file = new FakeNewFile(SERVERS, failServers(Operation.SEND, 3 << 20, "a", "b", "c"));
    try (StorageOutput output = writer.openOutput(file, new TransferMeter())) {
      assertThatThrownBy(() -> output.write(CONTENT))
          .isInstanceOf(StorageUnavailableException.class);
      assertThatThrownBy(() -> output.write(1)).isInstanceOf(StorageUnavailableException.class);
      assertThatThrownBy(output::finish).isInstanceOf(StorageUnavailableException.class);
    }
    assertThat(file.completedLength).isNegative();
  }

  @Test
  void failsEveryLaterCallIfAReplicasThreadCannotStart() {
    var file = new FakeNewFile(SERVERS, (_, _) -> {});
    try (StorageOutput output = writer.openOutput(file, new TransferMeter())) {
      writer.close();
      assertThatThrownBy(() -> output.write(CONTENT))
          .isInstanceOf(RejectedExecutionException.class);
      assertThatThrownBy(output::finish).isInstanceOf(StorageException.class);
    }
    assertThat(file.blockCount).isOne();
  }

  @Test
  void storesOnlyRightBytesUnderTwoRandomFaults() throws IOException {
    var random = new Random(2);
    for (int run = 0; run < 40; run++) {
      writer.close();
      writer = new ReplicaWriter(WINDOW_BYTES, SYNC_INTERVAL_BYTES, 20);
      Hook first = createRandomFault(random);
      Hook second = createRandomFault(random);
      Hook both =
          (replica, operation) -> {
            first.beforeOperation(replica, operation);
            second.beforeOperation(replica, operation);
          };
      var file = new FakeNewFile(SERVERS, both);
      try {
        assertStoresContent(file, random.nextInt(CONTENT.length), 2);
      } catch (StorageUnavailableException e) {
        // A pause of the test's process made the one healthy replica slow, before the others
        // failed.
        assertThat(e).hasMessageFindingMatch("connection reset.*connection reset");
        assertThat(file.completedLength).isNegative();
      }
    }
  }

  @Test
  void sendsHeartbeatsWhileTheCallerIsIdle() throws Exception {
    var heartbeats = new CountDownLatch(3);
    Hook hook =
        (_, operation) -> {
          if (operation == Operation.HEARTBEAT) {
            heartbeats.countDown();
          }
        };
    try (var output = writer.openOutput(new FakeNewFile(SERVERS, hook), new TransferMeter())) {
      output.write(CONTENT, 0, ChunkPool.CHUNK_BYTES);
      heartbeats.await();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedWriteHoldsOneWindowAndEndsOnInterruptOrClose(boolean interrupts) throws Exception {
    var file = new FakeNewFile(SERVERS, pauseServers(Operation.SEND, "a", "b", "c"));
    try (StorageOutput output = writer.openOutput(file, new TransferMeter())) {
      var write =
          new FutureTask<>(
              () -> {
                output.write(CONTENT);
                return true;
              });
      Thread thread = Thread.startVirtualThread(write);
      waitUntil(() -> writer.bufferedBytes.get() >= WINDOW_BYTES && file.replicas.size() == 3);
      Thread.sleep(50);
      assertThat(writer.bufferedBytes).hasValue(WINDOW_BYTES);
      Runnable cancellation = interrupts ? thread::interrupt : output::close;
      cancellation.run();
      assertThatThrownBy(write::get).hasCauseInstanceOf(StorageException.class);
    }
    waitUntil(() -> file.replicas.stream().allMatch(replica -> replica.closed));
  }

  private void disableRaces() {
    writer = new ReplicaWriter(WINDOW_BYTES, SYNC_INTERVAL_BYTES, Integer.MAX_VALUE);
  }

  private Hook createRandomFault(Random random) {
    Operation operation =
        List.of(Operation.CONNECT, Operation.SEND, Operation.SYNC).get(random.nextInt(3));
    String server = SERVERS.get(random.nextInt(4));
    int offset = operation == Operation.CONNECT ? 0 : random.nextInt(BLOCK_BYTES);
    Hook delay =
        (replica, actual) -> {
          if (actual == operation
              && replica.server.equals(server)
              && replica.bytes.size() >= offset) {
            Thread.sleep(200);
          }
        };
    return random.nextBoolean() ? delay : failServers(operation, offset, server);
  }

  private Hook pauseServers(Operation operation, String... servers) {
    return (replica, actual) -> {
      if (actual == operation && List.of(servers).contains(replica.server)) {
        resumed.await();
      }
    };
  }

  private static Hook failServers(Operation operation, int offsetInBlock, String... servers) {
    return (replica, actual) -> {
      if (actual == operation
          && replica.bytes.size() >= offsetInBlock
          && List.of(servers).contains(replica.server)) {
        throw new IOException("connection reset");
      }
    };
  }

  private void assertStoresContent(FakeNewFile file, int length, int minReplicaCount)
      throws IOException {
    try (StorageOutput output = writer.openOutput(file, new TransferMeter())) {
      for (int offset = 0; offset < length; offset += 100_001) {
        output.write(CONTENT, offset, Math.min(100_001, length - offset));
      }
      output.finish();
    }
    assertThat(file.completedLength).isEqualTo(length);
    assertThat(file.blockCount).isEqualTo(Math.ceilDiv(length, BLOCK_BYTES));
    assertThat(file.completedReplicas).allMatch(replica -> hasContent(replica, length));
    int[] replicaCounts = new int[file.blockCount];
    file.completedReplicas.forEach(replica -> replicaCounts[replica.blockIndex]++);
    assertThat(Arrays.stream(replicaCounts)).allMatch(count -> count >= minReplicaCount);
  }

  private static boolean hasContent(StoredReplica replica, int fileLength) {
    int start = replica.blockIndex * BLOCK_BYTES;
    byte[] expected = Arrays.copyOfRange(CONTENT, start, Math.min(fileLength, start + BLOCK_BYTES));
    return Arrays.equals(replica.bytes.toByteArray(), expected);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
