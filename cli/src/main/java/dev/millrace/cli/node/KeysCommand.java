package dev.millrace.cli.node;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.http.AccessTokens;
import dev.millrace.protocol.security.ClusterCertificate;
import dev.millrace.protocol.security.ClusterKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code millrace keys}. */
@Command(name = "keys", description = "Generate the key material of a cluster.")
public final class KeysCommand {
  /** A generated file, and the machines that need a copy. */
  record KeyFile(String path, String neededBy) {}

  @Command(
      name = "generate",
      description =
          "Create the secret, certificate and administrator token. Existing files are kept.")
  void generateKeys(
      @Option(
              names = "--dir",
              paramLabel = "D",
              required = true,
              description = "The directory to write to.")
          Path directory,
      @Option(
              names = "--host",
              paramLabel = "NAME",
              description =
                  "A coordinator's name or address, for browsers and curl, which verify it.")
          @Nullable List<String> hosts,
      @Mixin JsonOption json)
      throws IOException {
    ClusterCertificate.generateIfAbsent(directory, requireNonNullElse(hosts, List.of()));
    Path keyStore = directory.resolve(ClusterCertificate.KEY_STORE_FILE_NAME);
    if (!Files.exists(keyStore)) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s is missing, and no new key would match %s. Restore it, or delete that certificate to replace both"
              .formatted(keyStore, ClusterCertificate.CERTIFICATE_FILE_NAME));
    }
    ClusterKeys.generateSecretIfAbsent(directory);
    AccessTokens.generateAdminTokenIfAbsent(directory);
    List<KeyFile> files =
        List.of(
            describeFile(directory, ClusterKeys.SECRET_FILE_NAME, "coordinators, workers"),
            describeFile(
                directory,
                ClusterCertificate.CERTIFICATE_FILE_NAME,
                "coordinators, workers, clients"),
            describeFile(directory, ClusterCertificate.KEY_STORE_FILE_NAME, "coordinators"),
            describeFile(
                directory, AccessTokens.ADMIN_TOKEN_FILE_NAME, "coordinators, the administrator"));
    json.printResult(files, KeysCommand::formatFiles);
  }

  private static KeyFile describeFile(Path directory, String name, String neededBy) {
    return new KeyFile(directory.resolve(name).toString(), neededBy);
  }

  private static String formatFiles(List<KeyFile> files) {
    Table table = new Table().addRow("FILE", "NEEDED BY");
    files.forEach(file -> table.addRow(file.path(), file.neededBy()));
    return table.toString();
  }
}
