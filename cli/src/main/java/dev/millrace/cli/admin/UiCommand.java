package dev.millrace.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.client.ClusterAddress;
import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.JsonOption;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code millrace ui}. */
@Command(
    name = "ui",
    description = "Print a link that signs in to the web UI. It contains your token.")
public final class UiCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    ApiClient client = connection.createClient();
    ClusterAddress address = client.getAddress();
    URI leaderUrl = client.findLeader().orElse(address.urls().getFirst());
    // A browser does not send the fragment, and the page removes it from the address bar.
    String url =
        leaderUrl.resolve("/#token=" + URLEncoder.encode(address.token(), UTF_8)).toString();
    json.printResult(Map.of("url", url), _ -> url);
    return ExitCode.SUCCESS.getValue();
  }
}
