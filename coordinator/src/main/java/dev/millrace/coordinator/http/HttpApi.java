package dev.millrace.coordinator.http;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.millrace.coordinator.http.api.Json;
import dev.millrace.coordinator.server.CoordinatorService;
import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.config.NodeConfig;
import dev.millrace.protocol.security.ClusterKeys;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** A coordinator's HTTP server. It uses TLS unless it is bound to a loopback address. */
public final class HttpApi implements AutoCloseable {
  private static final int BACKLOG = 1024;

  static {
    // HttpServer has no configuration API. It reads these properties once, on first use.
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqHeaderSize", "32768");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "600");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "600");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "4096");
  }

  private final HttpServer server;
  private final String url;
  private final String adminToken;
  private final SubmissionPolicy policy;

  private HttpApi(
      HttpServer server, String advertisedHost, String adminToken, SubmissionPolicy policy) {
    this.server = server;
    this.url =
        (server instanceof HttpsServer ? "https://" : "http://")
            + new HostPort(advertisedHost, server.getAddress().getPort());
    this.adminToken = adminToken;
    this.policy = policy;
  }

  /** Opens the port. Connections wait in its backlog until {@link #serveRequests}. */
  public static HttpApi bindPort(NodeConfig config, ClusterKeys keys) throws IOException {
    Thread.ofPlatform().daemon().start(() -> Json.preloadJobTypes());
    String adminToken = AccessTokens.readAdminToken(config.get(ConfigKeys.KEY_DIRECTORY));
    InetAddress host = InetAddress.getByName(config.get(ConfigKeys.BIND_HOST));
    int port = config.get(ConfigKeys.HTTP_PORT);
    HttpServer server;
    if (host.isLoopbackAddress()) {
      server = HttpServer.create();
    } else {
      var configurator = new HttpsConfigurator(keys.getServerTlsContext());
      HttpsServer httpsServer = HttpsServer.create();
      httpsServer.setHttpsConfigurator(configurator);
      server = httpsServer;
    }
    try {
      server.bind(new InetSocketAddress(host, port), BACKLOG);
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on " + new HostPort(host.getHostAddress(), port) + ": " + e.getMessage(),
          e);
    }
    return new HttpApi(
        server, config.getAdvertisedHost(), adminToken, SubmissionPolicy.fromConfig(config, keys));
  }

  public String getUrl() {
    return url;
  }

  public void serveRequests(CoordinatorService service) {
    server.createContext("/", new Router(listRoutes(service, policy), service, adminToken));
    server.setExecutor(request -> Thread.ofVirtual().name("http").start(request));
    server.start();
  }

  static List<Route> listRoutes(CoordinatorService service, SubmissionPolicy policy) {
    List<Route> routes = new ArrayList<>(new JobRoutes(service, policy).listRoutes());
    routes.addAll(new AdministrationRoutes(service, policy).listRoutes());
    routes.addAll(new MonitoringRoutes(service).listRoutes());
    routes.addAll(StaticRoutes.listRoutes());
    return routes;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
