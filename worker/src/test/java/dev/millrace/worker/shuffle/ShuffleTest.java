package dev.millrace.worker.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.MapAttemptList;
import dev.millrace.protocol.message.SignedRequest;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.transport.Frames;
import dev.millrace.worker.Fixtures;
import dev.millrace.worker.shuffle.client.PartitionFetcher;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class ShuffleTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversSmallAndLargeSegmentsInMapOrder(boolean isEncrypted) throws Exception {
    try (var harness = new ShuffleHarness(directory, 6, 21, isEncrypted)) {
      List<ShuffleHarness.Server> servers =
          List.of(harness.startServer("a"), harness.startServer("b"));
      List<String> expectedRows = new ArrayList<>();
      Random random = new Random(5);
      for (int mapIndex = 0; mapIndex < 6; mapIndex++) {
        List<String> rows = new ArrayList<>();
        for (int key = 0; key < 50; key++) {
          byte[] value = new byte[key == 0 ? 1 << (4 * mapIndex + 2) : random.nextInt(40)];
          random.nextBytes(value);
          rows.add(
              "key%02d\tconfidential%d%s"
                  .formatted(key, mapIndex, HexFormat.of().formatHex(value)));
        }
        expectedRows.addAll(rows);
        Path file = harness.runMap(servers.get(mapIndex % 2), mapIndex, 0, String.join("\n", rows));
        assertThat(Files.readString(file, ISO_8859_1).contains("confidential"))
            .isNotEqualTo(isEncrypted);
        harness.publishLocation(servers.get(mapIndex % 2).source(), mapIndex, 0);
      }
      List<String> rows = new ArrayList<>();
      for (int partition = 0; partition < 21; partition++) {
        rows.addAll(harness.startReduce(partition).get().lines().toList());
      }
      Comparator<String> byKey = Comparator.comparing(row -> row.substring(0, 5));
      rows.sort(byKey);
      expectedRows.sort(byKey);
      assertThat(rows.equals(expectedRows)).as("rows equal the input, grouped by key").isTrue();
      assertThat(harness.losses).isEmpty();
    }
  }

  @Test
  void keepsTheHighestPartitionsInMemoryWhileLowerOnesAreRequested() throws Exception {
    try (var harness = new ShuffleHarness(directory, 1, 64, false)) {
      ShuffleHarness.Server server = harness.startServer("a");
      List<String> expectedRows =
          IntStream.range(0, 3000).mapToObj(key -> key + "\t" + "v".repeat(20)).toList();
      Path file = harness.runMap(server, 0, 0, String.join("\n", expectedRows));
      harness.publishLocation(server.source(), 0, 0);
      List<String> rows = new ArrayList<>();
      for (int partition = 63; partition >= 0; partition--) {
        rows.addAll(harness.startReduce(partition).get().lines().toList());
      }
      assertThat(rows.stream().sorted().toList())
          .isEqualTo(expectedRows.stream().sorted().toList());

      Files.delete(file);
      CompletableFuture<String> repeated = harness.startReduce(62);
      await().forever().until(() -> repeated.isDone() || !harness.losses.isEmpty());
      assertThat(harness.losses).isEmpty();
      assertThat(repeated.get()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "truncate", "delete"})
  void sourceConfirmsDamageAndTheReducerUsesTheRerun(String damage) throws Exception {
    try (var harness = new ShuffleHarness(directory, 1, 1, false)) {
      ShuffleHarness.Server server = harness.startServer("a");
      Path file = harness.runMap(server, 0, 0, "key\t" + "old".repeat(100));
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, damage.equals("flip") ? bytes : Arrays.copyOf(bytes, bytes.length / 2));
      if (damage.equals("delete")) {
        Files.delete(file);
      }
      harness.publishLocation(server.source(), 0, 0);
      CompletableFuture<String> rows = harness.startReduce(0);
      assertThat(harness.losses.take().getAttempt())
          .isEqualTo(Fixtures.createAttempt(harness.job, TaskKind.MAP, 0, 0));
      harness.runMap(server, 0, 1, "key\tnew");
      harness.publishLocation(server.source(), 0, 1);
      assertThat(rows.get()).isEqualTo("key\tnew\n");
    }
  }

  @Test
  void gatewaysServeEveryPartitionFromTheBlockThatTheyPulled() throws Exception {
    try (var harness = new ShuffleHarness(directory, 30, 40, true)) {
      List<String> expectedRows = new ArrayList<>();
      for (int mapIndex = 0; mapIndex < 30; mapIndex++) {
        ShuffleHarness.Server server = harness.startServer("worker" + mapIndex);
        List<String> rows = new ArrayList<>();
        for (int key = 0; key < 100; key++) {
          rows.add(key + "\t" + mapIndex);
        }
        expectedRows.addAll(rows);
        harness.runMap(server, mapIndex, 0, String.join("\n", rows));
        harness.publishLocation(server.source(), mapIndex, 0);
      }
      List<String> rows = new ArrayList<>();
      for (int partition = 0; partition < 40; partition++) {
        rows.addAll(harness.startReduce(partition).get().lines().toList());
      }
      assertThat(rows.stream().sorted().toList())
          .isEqualTo(expectedRows.stream().sorted().toList());
      assertThat(harness.rejectedSegmentCount).hasValue(0);
      assertThat(harness.fetchThreads)
          .as("one thread for each request")
          .hasSizeLessThan(30 * 40 / 2);
    }
  }

  @Test
  void gatewayFailuresFallBackToDirectFetchesThatBlameOnlyTheFaultySources() throws Exception {
    try (var harness = new ShuffleHarness(directory, 30, 1, false)) {
      List<ShuffleHarness.Server> servers = new ArrayList<>();
      for (int mapIndex = 0; mapIndex < 30; mapIndex++) {
        servers.add(harness.startServer((mapIndex < 10 ? "stopped" : "healthy") + mapIndex));
        harness.runMap(servers.getLast(), mapIndex, 0, "key\t" + mapIndex);
        harness.publishLocation(servers.getLast().source(), mapIndex, 0);
      }
      IntStream.range(0, 10).forEach(harness::stopServer);
      CompletableFuture<String> rows = harness.startReduce(0);
      for (int mapIndex = 0; mapIndex < 10; mapIndex++) {
        String prefix = "stopped" + mapIndex;
        await()
            .forever()
            .until(() -> harness.failures.stream().anyMatch(text -> text.startsWith(prefix)));
        harness.runMap(servers.getLast(), mapIndex, 1, "key\t" + mapIndex);
        harness.publishLocation(servers.getLast().source(), mapIndex, 1);
      }
      assertThat(rows.get().lines())
          .containsExactlyElementsOf(IntStream.range(0, 30).mapToObj(i -> "key\t" + i).toList());
      assertThat(harness.failures)
          .noneMatch(text -> text.startsWith("healthy") && text.contains("Exception"));
    }
  }

  @Test
  void reportsAnUnknownOutputOnceAndACancelledOutputNever() throws Exception {
    try (var harness = new ShuffleHarness(directory, 2, 1, false)) {
      ShuffleHarness.Server server = harness.startServer("a");
      harness.runMap(server, 0, 0, "key\tvalue");
      server.outputs().removeOutput(Fixtures.createAttempt(harness.job, TaskKind.MAP, 0, 0));
      for (int i = 0; i < 6; i++) {
        sendRequest(server, harness.keys.signRequest(createRequest(i % 2)).toByteArray());
      }
      assertThat(harness.losses)
          .extracting(lost -> lost.getAttempt().getTaskIndex())
          .containsExactly(1);
    }
  }

  @Test
  void mergedOutputsYieldExactlyTheNamedAttempts() throws Exception {
    try (var harness = new ShuffleHarness(directory, 70, 100, false)) {
      ShuffleHarness.Server server = harness.startServer("a");
      List<String> expectedRows = new ArrayList<>();
      for (int mapIndex = 0; mapIndex < 70; mapIndex++) {
        List<String> rows = new ArrayList<>();
        for (int key = mapIndex; key < 300; key += 7) {
          rows.add(key + "\t" + mapIndex);
        }
        expectedRows.addAll(rows);
        harness.runMap(server, mapIndex, 0, "1\tlosing attempt");
        harness.runMap(server, mapIndex, 1, String.join("\n", rows));
        harness.publishLocation(server.source(), mapIndex, 1);
      }
      List<String> rows = new ArrayList<>();
      for (int partition = 0; partition < 100; partition++) {
        rows.addAll(harness.startReduce(partition).get().lines().toList());
      }
      assertThat(rows.stream().sorted().toList())
          .isEqualTo(expectedRows.stream().sorted().toList());
      assertThat(harness.rejectedSegmentCount).hasValue(0);
    }
  }

  @Test
  void reportsASourceThatStallsMidSegmentAndSwitchesWhenItsMapMoves() throws Exception {
    try (var harness = new ShuffleHarness(directory, 2, 1, false);
        ServerSocket stalled = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ShuffleHarness.Server server = harness.startServer("healthy");
      harness.runMap(server, 0, 1, "key\tfirst");
      harness.runMap(server, 1, 0, "key\tsecond");
      harness.publishLocation(Fixtures.createSource("stalled", stalled.getLocalPort()), 0, 0);
      harness.publishLocation(server.source(), 1, 0);
      CompletableFuture<String> rows = harness.startReduce(0);
      try (Socket socket = stalled.accept()) {
        socket
            .getOutputStream()
            .write(ByteBuffer.allocate(11).putShort((short) 0).putLong(100).array());
        await()
            .forever()
            .until(
                () ->
                    harness.failures.stream()
                        .anyMatch(text -> text.startsWith("stalled: no bytes arrived")));
        harness.publishLocation(server.source(), 0, 1);
        assertThat(rows.get()).isEqualTo("key\tfirst\nkey\tsecond\n");
      }
    }
  }

  @Test
  void cancellingMidFetchIsNotReportedAsAFailure() throws Exception {
    try (var harness = new ShuffleHarness(directory, 1, 1, false);
        ServerSocket source = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      harness.publishLocation(Fixtures.createSource("a", source.getLocalPort()), 0, 0);
      CompletableFuture<Thread> fetchThread = new CompletableFuture<>();
      PartitionFetcher fetcher =
          harness.createFetcher(
              0,
              (_, _, input) -> {
                fetchThread.complete(Thread.currentThread());
                return input.read();
              });
      fetcher.start();
      try (Socket socket = source.accept()) {
        socket
            .getOutputStream()
            .write(ByteBuffer.allocate(10).putShort((short) 0).putLong(100).array());
        Thread thread = fetchThread.get();
        fetcher.close();
        thread.join();
      }
      assertThat(harness.failures).noneMatch(text -> text.contains("Exception"));
    }
  }

  @Test
  void randomResponsesAreBlamedOnTheSourceAndNeverAccepted() throws Exception {
    Random random = new Random(6);
    try (var harness = new ShuffleHarness(directory, 1, 1, false);
        ServerSocket faulty = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> sendRandomResponses(faulty, random));
      CompletableFuture<String> rows = harness.startReduce(0);
      for (int i = 0; i < 200; i++) {
        harness.publishLocation(Fixtures.createSource("faulty" + i, faulty.getLocalPort()), 0, 0);
        assertThat(harness.failures.take()).startsWith("faulty");
      }
      ShuffleHarness.Server server = harness.startServer("healthy");
      harness.runMap(server, 0, 1, "key\tvalue");
      harness.publishLocation(server.source(), 0, 1);
      assertThat(rows.get()).isEqualTo("key\tvalue\n");
    }
  }

  @Test
  void servesNothingWithoutTheJobsCredential() throws Exception {
    try (var harness = new ShuffleHarness(directory, 1, 1, false)) {
      ShuffleHarness.Server server = harness.startServer("a");
      harness.runMap(server, 0, 0, "key\tconfidential");
      FetchRequest request = createRequest(0);
      byte[] valid = harness.keys.signRequest(request).toByteArray();
      DefineJob otherSecret = Fixtures.createJob(1, 1).setJob(harness.job.getJob()).build();
      assertThat(
              sendRequest(
                  server, new ShuffleKeys(otherSecret, false).signRequest(request).toByteArray()))
          .endsWith("invalid credential");
      Random random = new Random(7);
      for (int i = 0; i < 300; i++) {
        byte[] damaged = valid.clone();
        damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
        assertThat(sendRequest(server, damaged)).doesNotContain("confidential");
        ByteString relayRequest =
            ByteString.copyFrom(damaged, 0, 1 + random.nextInt(damaged.length));
        assertThat(
                sendRequest(
                    server,
                    SignedRequest.newBuilder()
                        .setJob(harness.job.getJob())
                        .setRelayRequest(relayRequest)
                        .build()
                        .toByteArray()))
            .isEmpty();
      }
      assertThat(sendRequest(server, valid)).contains("confidential");
      assertThat(harness.losses).isEmpty();
    }
  }

  private static FetchRequest createRequest(int mapIndex) {
    MapAttemptList maps =
        MapAttemptList.newBuilder()
            .addMapIndexes(mapIndex)
            .addAttemptEpochs(1)
            .addAttemptNumbers(0)
            .build();
    return FetchRequest.newBuilder().setSourceWorkerId("a").setMaps(maps.toByteString()).build();
  }

  private static void sendRandomResponses(ServerSocket server, Random random) {
    while (!server.isClosed()) {
      ByteBuffer response = ByteBuffer.allocate(10 + random.nextInt(80));
      random.nextBytes(response.array());
      response
          .putShort((short) 0)
          .putLong(
              random.nextBoolean()
                  ? response.capacity() - 10
                  : random.nextLong() >> random.nextInt(64));
      try (Socket socket = server.accept()) {
        Frames.readFrame(
            new DataInputStream(socket.getInputStream()), SignedRequest.parser(), 1024);
        socket.getOutputStream().write(response.array());
      } catch (IOException e) {
        // The reducer aborted this request, or the test has ended.
      }
    }
  }

  private static String sendRequest(ShuffleHarness.Server server, byte[] request)
      throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.source().getPort())) {
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(4 + request.length).putInt(request.length).put(request).array());
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
