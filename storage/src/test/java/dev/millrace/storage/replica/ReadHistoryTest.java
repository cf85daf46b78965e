package dev.millrace.storage.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadHistoryTest {
  private final ReadHistory history = new ReadHistory();
  private long nowNanos;

  @Test
  void racesSoonAfterFastRequests() {
    recordRequests("local", 32, 10);
    assertTimeoutMillis("local", 300);
  }

  @Test
  void racesAServerThatAloneIsSlow() {
    recordRequests("remote", 1, 100);
    recordRequests("local", 32, 4_000);
    assertTimeoutMillis("local", 1_400);
  }

  @Test
  void waitsLongerWhileAnotherServerIsAsLate() {
    recordRequests("remote", 1, 2_000);
    recordRequests("local", 20, 2_000);
    assertTimeoutMillis("local", 6_000);
    recordRequests("local", 32, 10);
    assertTimeoutMillis("local", 300);
    recordRequests("local", 20, 2_000);
    assertTimeoutMillis("local", 1_400);
  }

  private void recordRequests(String server, int count, long durationMillis) {
    for (int index = 0; index < count; index++) {
      nowNanos += MILLISECONDS.toNanos(durationMillis);
      history.recordRequest(server, MILLISECONDS.toNanos(durationMillis), nowNanos);
    }
  }

  private void assertTimeoutMillis(String server, long expectedMillis) {
    long expectedNanos = MILLISECONDS.toNanos(expectedMillis);
    assertThat(history.isOverdue(server, expectedNanos, nowNanos)).isFalse();
    assertThat(history.isOverdue(server, expectedNanos + 1, nowNanos)).isTrue();
  }
}
