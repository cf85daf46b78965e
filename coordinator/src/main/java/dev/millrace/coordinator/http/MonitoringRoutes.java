package dev.millrace.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.coordinator.server.CoordinatorService;
import dev.millrace.coordinator.server.Leadership;
import dev.millrace.coordinator.server.NotLeaderException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Health checks and Prometheus metrics, which standbys serve too. */
final class MonitoringRoutes {
  static final String LEADER_PATH = "/health/leader";

  private final CoordinatorService service;
  private @Nullable PrometheusMetrics metrics;

  MonitoringRoutes(CoordinatorService service) {
    this.service = service;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.ofPublic("/health/live", _ -> createHealthyReply()),
        Route.ofPublic(LEADER_PATH, _ -> checkLeadership()),
        new Route("GET", "/metrics", true, _ -> scrapeMetrics()));
  }

  private Reply checkLeadership() {
    Leadership leadership = service.getLeadership();
    if (!leadership.leading()) {
      throw new NotLeaderException(leadership.leaderUrl());
    }
    return createHealthyReply();
  }

  /** The first scrape creates the registry, which keeps Micrometer out of the start-up time. */
  private synchronized Reply scrapeMetrics() {
    if (metrics == null) {
      metrics = new PrometheusMetrics(service);
    }
    return new Reply(
        200, "text/plain; version=0.0.4; charset=utf-8", metrics.scrapeText().getBytes(UTF_8));
  }

  private static Reply createHealthyReply() {
    return new Reply(200, "application/json", "{\"status\":\"ok\"}".getBytes(UTF_8));
  }
}
