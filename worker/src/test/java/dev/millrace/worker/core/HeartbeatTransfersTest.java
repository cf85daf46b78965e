package dev.millrace.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.TransferTotal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeartbeatTransfersTest {
  private final HeartbeatTransfers meter = new HeartbeatTransfers();

  @Test
  void sumsTheGrowthOfSeveralAttemptsAndOmitsIdlePeers() {
    meter.addGrowth(
        List.of(createTotal("a", 10, 1), createTotal("b", 5, 5)),
        List.of(createTotal("a", 30, 4), createTotal("b", 5, 5)));
    meter.addGrowth(List.of(), List.of(createTotal("a", 1, 1)));

    assertThat(meter.takeIncrements()).containsExactly(createTotal("a", 21, 4));
    assertThat(meter.takeIncrements()).isEmpty();
  }

  @Test
  void namesOnlyThePeersWithTheLongestWaitsAndLosesNoBytes() {
    meter.addGrowth(
        List.of(),
        IntStream.rangeClosed(1, 2_000)
            .mapToObj(index -> createTotal("host-" + index, 10, index))
            .toList());

    List<TransferTotal> increments = meter.takeIncrements();

    assertThat(increments).hasSize(65).contains(createTotal("host-2000", 10, 2_000));
    assertThat(increments.stream().mapToLong(TransferTotal::getByteCount).sum()).isEqualTo(20_000);
  }

  private static TransferTotal createTotal(String host, long byteCount, long waitNanos) {
    return TransferTotal.newBuilder()
        .setPeerHost(host)
        .setByteCount(byteCount)
        .setWaitNanos(waitNanos)
        .build();
  }
}
