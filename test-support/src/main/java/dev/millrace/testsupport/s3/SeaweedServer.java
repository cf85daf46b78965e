package dev.millrace.testsupport.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.testsupport.ExternalPrograms;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * SeaweedFS on loopback, with the buckets {@link #BUCKET} and {@link #USER_BUCKET}. A test starts
 * with {@code SeaweedServer.assumeInstalled()}. A start takes about 3 s.
 */
public final class SeaweedServer implements AutoCloseable {
  public static final String BUCKET = "test";
  public static final String ACCESS_KEY = "testaccess";
  public static final String SECRET_KEY = "testsecret123";

  /** The only bucket that {@link #USER_ACCESS_KEY} reaches. */
  public static final String USER_BUCKET = "user";

  public static final String USER_ACCESS_KEY = "useraccess";
  public static final String USER_SECRET_KEY = "usersecret456";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String IDENTITIES =
      """
      {"identities": [
        {"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
         "actions": ["Admin", "Read", "Write", "List", "Tagging"]},
        {"name": "user", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
         "actions": ["Read:user", "Write:user", "List:user"]}]}
      """
          .formatted(ACCESS_KEY, SECRET_KEY, USER_ACCESS_KEY, USER_SECRET_KEY);

  private final Map<String, Integer> ports = new HashMap<>();
  private final Process process;

  /**
   * Starts the server and waits until it is writable.
   *
   * @param portAllocator such as {@code LoopbackPorts::allocatePort}
   */
  public SeaweedServer(Path directory, Callable<Integer> portAllocator) throws Exception {
    Files.createDirectories(directory);
    Files.writeString(directory.resolve("identities.json"), IDENTITIES);
    List<String> command = new ArrayList<>(List.of(findProgram().orElseThrow().toString()));
    command.addAll(
        List.of(
            """
            server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
            -master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=100MiB -filer
            -filer.localSocket=filer.sock -s3 -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0
            -s3.localSocket=s3.sock -s3.config=identities.json"""
                .split("\\s+")));
    for (String service : List.of("master", "volume", "filer", "s3")) {
      for (String option : List.of(service + ".port", service + ".port.grpc")) {
        ports.put(option, portAllocator.call());
        command.add("-" + option + "=" + ports.get(option));
      }
    }
    Path log = directory.resolve("weed.log");
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().put("TMPDIR", directory.toString());
    process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (!tryCreateBuckets()) {
      if (process.waitFor(100, TimeUnit.MILLISECONDS) || Instant.now().isAfter(deadline)) {
        close();
        throw new IOException("SeaweedFS did not start: " + Files.readString(log));
      }
    }
  }

  public static void assumeInstalled() {
    ExternalPrograms.assumeInstalled("SeaweedFS", findProgram().isPresent());
  }

  /** Looks where {@code .ci/run} installs it, and then in {@code PATH}. */
  public static Optional<Path> findProgram() {
    return Stream.concat(
            Stream.of(System.getProperty("user.home") + "/.cache/millrace-seaweedfs/bin"),
            Stream.of(System.getenv().getOrDefault("PATH", "").split(":", -1)))
        .map(directory -> Path.of(directory, "weed").toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  public int getPort() {
    return ports.getOrDefault("s3.port", 0);
  }

  /** Returns the variables for {@code new RoutingStorage(environment)} or for a child process. */
  public Map<String, String> getEnvironment() {
    return createEnvironment("http://127.0.0.1:" + getPort());
  }

  static Map<String, String> createEnvironment(String endpoint) {
    return new HashMap<>(
        Map.of(
            "AWS_ENDPOINT_URL", endpoint,
            "AWS_ENDPOINT_URL_S3", endpoint,
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
            "AWS_EC2_METADATA_DISABLED", "true"));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    for (int port : ports.values()) {
      for (String service : List.of("master", "volume", "filer", "s3")) {
        Path.of("/tmp/seaweedfs-%s-grpc-%d.sock".formatted(service, port)).toFile().delete();
      }
    }
  }

  /** Uses the filer's API, which needs no signature. A bucket is a directory there. */
  private boolean tryCreateBuckets() throws InterruptedException {
    String filer = "http://127.0.0.1:" + ports.get("filer.port") + "/buckets/";
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (String bucket : List.of(BUCKET, USER_BUCKET)) {
        HttpRequest.Builder probe =
            HttpRequest.newBuilder(URI.create(filer + bucket + "/probe")).timeout(START_TIMEOUT);
        var content = HttpRequest.BodyPublishers.ofString("x", UTF_8);
        if (sendRequest(client, probe.PUT(content)) >= 300
            || sendRequest(client, probe.DELETE()) >= 300) {
          return false;
        }
      }
      URI root = URI.create("http://127.0.0.1:" + getPort() + "/");
      return sendRequest(client, HttpRequest.newBuilder(root).timeout(START_TIMEOUT)) < 500;
    } catch (IOException _) {
      return false;
    }
  }

  private static int sendRequest(HttpClient client, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
