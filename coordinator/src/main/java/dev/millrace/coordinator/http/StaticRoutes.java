package dev.millrace.coordinator.http;

import static java.util.Objects.requireNonNull;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** The web UI's files and the OpenAPI description. They hold no data, so they need no token. */
final class StaticRoutes {
  private static final List<String> SCRIPT_NAMES =
      List.of(
          "api",
          "app",
          "chart",
          "components",
          "failover",
          "format",
          "job-actions",
          "job-page",
          "job-sections",
          "jobs-page",
          "partition-chart",
          "timeline",
          "timeline-layout",
          "workers-page");

  private StaticRoutes() {}

  static List<Route> listRoutes() {
    List<Route> routes = new ArrayList<>();
    routes.add(createRoute("/", "ui/index.html", "text/html; charset=utf-8"));
    routes.add(createRoute("/api/v1/openapi.yaml", "openapi.yaml", "application/yaml"));
    routes.add(createRoute("/ui/style.css", "ui/style.css", "text/css; charset=utf-8"));
    routes.add(createRoute("/ui/icon.svg", "ui/icon.svg", "image/svg+xml"));
    for (String name : SCRIPT_NAMES) {
      String resource = "ui/" + name + ".js";
      routes.add(createRoute("/" + resource, resource, "text/javascript; charset=utf-8"));
    }
    return routes;
  }

  private static Route createRoute(String path, String resource, String contentType) {
    return Route.ofPublic(
        path,
        _ -> {
          try (InputStream input =
              requireNonNull(StaticRoutes.class.getResourceAsStream(resource), resource)) {
            return new Reply(200, contentType, input.readAllBytes());
          }
        });
  }
}
