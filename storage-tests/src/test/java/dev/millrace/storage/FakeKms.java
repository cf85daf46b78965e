package dev.millrace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A KMS on loopback with Hadoop's simple authentication. Every key decrypts to zeros. */
final class FakeKms implements AutoCloseable {
  private static final Pattern USER = Pattern.compile("user\\.name=([\\w-]+)");
  private static final String KEY_JSON =
      "{\"name\": \"key\", \"versionName\": \"EK\", \"material\": \"%s\"}"
          .formatted("A".repeat(22));

  final List<String> decryptingUsers = new CopyOnWriteArrayList<>();
  volatile boolean deniesAccess;
  private final HttpServer server;

  /** A client without a cookie names its user before each request. */
  private String latestUser = "";

  FakeKms() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
  }

  String getUri() {
    return "kms://http@127.0.0.1:" + server.getAddress().getPort() + "/kms";
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      if (!exchange.getRequestMethod().equals("POST")) {
        Matcher user = USER.matcher(exchange.getRequestURI().toString());
        latestUser = user.find() ? user.group(1) : "";
        exchange.sendResponseHeaders(latestUser.isEmpty() ? 401 : 200, -1);
        return;
      }
      decryptingUsers.add(latestUser);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(deniesAccess ? 403 : 200, KEY_JSON.length());
      exchange.getResponseBody().write(KEY_JSON.getBytes(UTF_8));
    }
  }
}
