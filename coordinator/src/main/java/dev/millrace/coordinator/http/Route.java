package dev.millrace.coordinator.http;

import java.io.IOException;
import java.util.Optional;

/**
 * One method and path of the server.
 *
 * @param pathTemplate a path in which at most one segment is a variable, such as {@code {id}}
 */
record Route(String method, String pathTemplate, boolean requiresToken, Handler handler) {
  /** Computes the reply to a request. */
  interface Handler {
    Reply handleRequest(ApiRequest request) throws IOException;
  }

  static Route ofApi(String method, String relativeTemplate, Handler handler) {
    return new Route(method, "/api/v1" + relativeTemplate, true, handler);
  }

  /** Creates a route that needs no token, and must therefore reveal nothing about jobs. */
  static Route ofPublic(String path, Handler handler) {
    return new Route("GET", path, false, handler);
  }

  /** Returns the variable's raw value, "" if the template has none, or empty on a mismatch. */
  Optional<String> matchPath(String rawPath) {
    int start = pathTemplate.indexOf('{');
    if (start < 0) {
      return rawPath.equals(pathTemplate) ? Optional.of("") : Optional.empty();
    }
    String suffix = pathTemplate.substring(pathTemplate.indexOf('}') + 1);
    int end = rawPath.length() - suffix.length();
    if (end <= start
        || !rawPath.regionMatches(0, pathTemplate, 0, start)
        || !rawPath.endsWith(suffix)) {
      return Optional.empty();
    }
    return Optional.of(rawPath.substring(start, end)).filter(value -> !value.contains("/"));
  }
}
