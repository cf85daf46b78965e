package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferMeterTest {
  @Test
  void listsTheTotalsOfAnyNumberOfHosts() {
    TransferMeter.Requests reads = new TransferMeter().reads;
    for (int hostCount = 1; hostCount <= 100; hostCount++) {
      reads.startRequest("host-" + hostCount);
      reads.addBytes("host-" + hostCount, 7);
      assertThat(reads.listTotals())
          .hasSize(hostCount)
          .allSatisfy(total -> assertThat(total.byteCount()).isEqualTo(7));
    }
  }
}
