package dev.millrace.storage.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The servers that have lately been slow or failed. Thread-safe. */
final class AvoidedServers {
  private final long avoidanceNanos;
  private final Map<String, Long> sinceNanosByServer = new HashMap<>();

  AvoidedServers(Duration avoidance) {
    avoidanceNanos = avoidance.toNanos();
  }

  synchronized void addServer(String server, long nowNanos) {
    sinceNanosByServer.put(server, nowNanos);
  }

  synchronized Set<String> listServers(long nowNanos) {
    sinceNanosByServer.values().removeIf(sinceNanos -> nowNanos - sinceNanos > avoidanceNanos);
    return Set.copyOf(sinceNanosByServer.keySet());
  }
}
