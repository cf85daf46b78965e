package dev.millrace.coordinator.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.protocol.message.Register;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchQueuesTest {
  private static final int WINDOW_MILLIS = 400;

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 4", "60, 0"})
  void longQueuesAreABacklogOnlyIfFewSourcesHaveThem(int longQueueCount, int expectedCount) {
    List<Worker> workers = IntStream.range(0, 250).mapToObj(FetchQueuesTest::createWorker).toList();
    var queues = new FetchQueues();

    for (int window = 0; window < 2; window++) {
      workers
          .subList(0, longQueueCount)
          .forEach(source -> queues.addWait(source, 20 * WINDOW_MILLIS));
      queues.endWindow(WINDOW_MILLIS, workers);
    }

    assertThat(queues.getBackloggedSources()).isEqualTo(workers.subList(0, expectedCount));
  }

  private static Worker createWorker(int index) {
    var outbox = new Outbox(new DurableState(), new LogicalClock(0));
    Register register = Register.newBuilder().setWorkerId("worker-" + index).build();
    return new Worker(outbox, index, register, new Host("host-" + index), 0);
  }
}
