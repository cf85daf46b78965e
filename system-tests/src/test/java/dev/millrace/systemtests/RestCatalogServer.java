package dev.millrace.systemtests;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Files;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;

/** Iceberg's reference REST catalog on a loopback port, which demands a token. */
final class RestCatalogServer implements AutoCloseable {
  static final String TOKEN = "token-7f3a9c";

  /** The next commit is applied, and answered with 503 and Retry-After. */
  final AtomicBoolean hidesNextCommit = new AtomicBoolean();

  /** While it is set, each commit is answered with 403. */
  final AtomicBoolean refusesCommits = new AtomicBoolean();

  final JdbcCatalog catalog = new JdbcCatalog(_ -> new LocalFileIO(), null, true);
  private final Server server =
      new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  private static final class LocalFileIO implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return Files.localInput(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
      return Files.localOutput(location);
    }

    @Override
    public void deleteFile(String location) {}

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }

  private final class Servlet extends RESTCatalogServlet {
    Servlet() {
      super(new RESTCatalogAdapter(catalog));
    }

    @Override
    protected void execute(ServletRequestContext context, HttpServletResponse response)
        throws IOException {
      String authorization = String.valueOf(context.headers().get("Authorization"));
      if (!authorization.equals("Bearer " + TOKEN)) {
        response.setStatus(401);
        response.getWriter().print(formatError(401, "Rejected " + authorization));
      } else if (context.path().endsWith("config")) {
        // A client that accepted this would fail to load the class.
        response
            .getWriter()
            .print("{\"defaults\":{},\"overrides\":{\"metrics-reporter-impl\":\"Absent\"}}");
      } else {
        super.execute(context, response);
      }
    }

    @Override
    protected void doPost(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      boolean isCommit = request.getRequestURI().contains("/tables/");
      if (isCommit && refusesCommits.get()) {
        response.setStatus(403);
        response.getWriter().print(formatError(403, "Read-only token"));
        return;
      }
      if (!isCommit || !hidesNextCommit.getAndSet(false)) {
        super.doPost(request, response);
        return;
      }
      super.doPost(
          request,
          new HttpServletResponseWrapper(response) {
            @Override
            public PrintWriter getWriter() {
              return new PrintWriter(Writer.nullWriter());
            }
          });
      response.setStatus(503);
      response.setHeader("Retry-After", "1");
    }
  }

  RestCatalogServer(Path directory) throws Exception {
    catalog.initialize(
        "lake",
        Map.of(
            "uri",
            "jdbc:sqlite:" + directory.resolve("catalog.db"),
            "warehouse",
            directory.resolve("warehouse").toString()));
    var handler = new ServletContextHandler();
    handler.addServlet(new ServletHolder(new Servlet()), "/*");
    server.setHandler(handler);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getURI().getPort();
  }

  private static String formatError(int code, String message) {
    return "{\"error\":{\"code\":%d,\"type\":\"Error\",\"message\":\"%s\"}}"
        .formatted(code, message);
  }

  @Override
  public void close() throws Exception {
    server.stop();
    catalog.close();
  }
}
