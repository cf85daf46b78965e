package dev.millrace.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.security.PrivateFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The SeaweedFS server of a local cluster, which has one bucket and one access key. */
record LocalS3(ClusterDirectory directory, List<Integer> ports) {
  static final String BUCKET_URI = "s3://millrace";

  /** The options that take {@link #ports}. */
  static final List<String> PORT_OPTIONS =
      Stream.of("s3", "filer", "master", "volume")
          .flatMap(service -> Stream.of(service + ".port", service + ".port.grpc"))
          .toList();

  private static final String ACCESS_KEY_ID = "millrace";
  private static final int PROBE_TIMEOUT_MILLIS = 10_000;
  private static final String OPTIONS =
      """
      server -dir=data -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
      -master.volumeSizeLimitMB=4096 -volume.max=1000 -volume.minFreeSpace=100MiB
      -volume.preStopSeconds=0 -filer -filer.localSocket=filer.sock -s3 -s3.ip.bind=127.0.0.1
      -s3.port.iceberg=0 -s3.localSocket=s3.sock -s3.config=identities.json""";

  static Path findProgram() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(":", -1))
        .map(entry -> Path.of(entry, "weed").toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCode.USAGE,
                    "--storage s3 needs SeaweedFS's program weed in PATH; conda-forge has it as the package seaweedfs"));
  }

  String getEndpoint() {
    return "http://" + LocalClusterSpec.HOST + ":" + ports.getFirst();
  }

  /** Returns the settings of the catalog {@code lake}, which is an SQLite file. */
  Map<String, String> getCatalogSettings() {
    Path database = directory.getNode(NodeRole.S3, 0).directory().resolve("catalog.db");
    return Map.of(
        "catalog.lake.uri",
        "jdbc:sqlite:" + database,
        "catalog.lake.warehouse",
        BUCKET_URI + "/warehouse");
  }

  /** Returns the shell script that leads a client to this server. */
  Path getEnvironmentFile() {
    return directory.getKeyDirectory().resolve("s3.env");
  }

  /** Replaces the AWS variables in {@code environment}, so that a node reaches only this server. */
  void configureClient(Map<String, String> environment) throws IOException {
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.put("AWS_ENDPOINT_URL", getEndpoint());
    environment.put("AWS_ENDPOINT_URL_S3", getEndpoint());
    environment.put("AWS_REGION", "us-east-1");
    environment.put("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID);
    environment.put("AWS_SECRET_ACCESS_KEY", deriveSecretKey());
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
  }

  ProcessBuilder prepareServer(LocalNode node) throws IOException {
    PrivateFiles.createDirectories(node.getDataDirectory());
    PrivateFiles.writeFile(
        node.directory().resolve("identities.json"),
        """
      {"identities": [{"name": "millrace", "actions": ["Admin", "Read", "Write", "List", "Tagging"],
        "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
      """
            .formatted(ACCESS_KEY_ID, deriveSecretKey())
            .getBytes(UTF_8));
    Map<String, String> variables = new TreeMap<>();
    configureClient(variables);
    PrivateFiles.writeFile(
        getEnvironmentFile(),
        variables.entrySet().stream()
            .map(variable -> "export " + variable + "\n")
            .collect(Collectors.joining("", "unset AWS_SESSION_TOKEN AWS_PROFILE\n", ""))
            .getBytes(UTF_8));
    List<String> command = new ArrayList<>(List.of(findProgram().toString()));
    command.addAll(List.of(OPTIONS.split("\\s+")));
    for (int index = 0; index < ports.size(); index++) {
      command.add("-" + PORT_OPTIONS.get(index) + "=" + ports.get(index));
    }
    var builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    return builder;
  }

  /** Writes a file through the filer's API, which also creates the bucket. */
  boolean isWritable() {
    int filerPort = ports.get(PORT_OPTIONS.indexOf("filer.port"));
    String probe = "http://" + LocalClusterSpec.HOST + ":" + filerPort + "/buckets/millrace/.probe";
    try {
      return sendRequest("PUT", probe) < 300
          && sendRequest("DELETE", probe) < 300
          && sendRequest("GET", getEndpoint()) < 500;
    } catch (IOException _) {
      return false;
    }
  }

  private static int sendRequest(String method, String url) throws IOException {
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setRequestMethod(method);
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      if (method.equals("PUT")) {
        connection.setDoOutput(true);
        connection.getOutputStream().write(0);
      }
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private String deriveSecretKey() throws IOException {
    byte[] key = ClusterKeys.load(directory.getKeyDirectory()).deriveKey("local S3 server");
    return HexFormat.of().formatHex(key, 0, 20);
  }
}
