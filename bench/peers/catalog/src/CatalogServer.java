import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;

/** Iceberg's reference REST catalog. The arguments are HOST PORT DATABASE_FILE WAREHOUSE. */
public class CatalogServer {
  public static void main(String[] arguments) throws Exception {
    var catalog = new JdbcCatalog();
    catalog.initialize(
        "lake",
        Map.of(
            "uri",
            "jdbc:sqlite:" + arguments[2],
            "warehouse",
            arguments[3],
            "io-impl",
            "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.endpoint",
            System.getenv("AWS_ENDPOINT_URL"),
            "s3.path-style-access",
            "true"));
    var handler = new ServletContextHandler();
    handler.addServlet(
        new ServletHolder(new RESTCatalogServlet(new RESTCatalogAdapter(catalog))), "/*");
    var server = new Server(new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1])));
    server.setHandler(handler);
    server.start();
    server.join();
  }
}
