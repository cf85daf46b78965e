package dev.millrace.cli.admin;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.TokenView;
import dev.millrace.coordinator.http.api.IssuedToken;
import dev.millrace.coordinator.http.api.TokenRequest;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code millrace token}. */
@Command(name = "token", description = "Issue, list or revoke users' tokens. For administrators.")
public final class TokenCommand {
  @Command(
      name = "issue",
      description = {
        "Print a new token. It cannot be shown again.",
        "A cluster that does not isolate its users needs security.shared-identity=true for a second one."
      })
  void issueToken(
      @Parameters(paramLabel = "USER", description = "The owner of the token's jobs.") String user,
      @Option(
              names = "--max-priority",
              paramLabel = "P",
              description = "The highest priority that it may use. Default: 6, or 9 with --admin.")
          @Nullable Integer maxPriority,
      @Option(names = "--admin", description = "Allow it to manage all jobs, workers and tokens.")
          boolean administrator,
      @Option(names = "--monitoring", description = "Allow it only to read metrics and progress.")
          boolean monitoring,
      @Option(
              names = "--queue",
              paramLabel = "NAME",
              description = "A queue that it may use; the first is its default. Default: default.")
          @Nullable List<String> queues,
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption json)
      throws IOException {
    var request = new TokenRequest(user, administrator, monitoring, maxPriority, queues);
    json.printResult(connection.createClient().issueToken(request), IssuedToken::token);
  }

  @Command(name = "list", description = "List the tokens that are valid.")
  void listTokens(@Mixin ConnectionOptions connection, @Mixin JsonOption json) throws IOException {
    json.printResult(connection.createClient().listTokens(), TokenCommand::formatTokens);
  }

  @Command(name = "revoke", description = "Revoke a token. Its jobs continue.")
  void revokeToken(
      @Parameters(paramLabel = "ID", description = "The ID that 'token list' shows.")
          String tokenId,
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption json)
      throws IOException {
    json.printResult(
        connection.createClient().revokeToken(tokenId),
        token -> "Revoked token " + token.id() + " of " + token.user());
  }

  private static String formatTokens(List<TokenView> tokens) {
    Table table = new Table().addRow("ID", "USER", "ROLE", "MAX PRIORITY", "ISSUED", "QUEUES");
    for (TokenView token : tokens) {
      table.addRow(
          token.id(),
          token.user(),
          token.administrator() ? "admin" : token.monitoring() ? "monitoring" : "user",
          token.maxPriority(),
          Formats.formatTime(token.issueEpochMillis()),
          token.queues() == null ? "" : String.join(",", token.queues()));
    }
    return table.toString();
  }
}
