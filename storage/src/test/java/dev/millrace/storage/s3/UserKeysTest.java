package dev.millrace.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.hdfs.TaskTokens;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserKeysTest {
  private static final String GRANT =
      """
      <AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>id</AccessKeyId>
      <SecretAccessKey>secret</SecretAccessKey><SessionToken>token+/=</SessionToken>
      </Credentials></AssumeRoleResult></AssumeRoleResponse>""";
  private static final String DENIAL =
      "<ErrorResponse><Error><Code>AccessDenied</Code><Message>hidden</Message></Error></ErrorResponse>";

  @Test
  void assumedRoleReachesATask() throws Exception {
    HttpServer sts =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    sts.createContext(
        "/",
        exchange -> {
          String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          boolean isGranted = form.contains("role%2Fana&RoleSessionName=millrace-ana");
          exchange.sendResponseHeaders(isGranted ? 200 : 403, 0);
          exchange.getResponseBody().write((isGranted ? GRANT : DENIAL).getBytes(UTF_8));
          exchange.close();
        });
    sts.start();
    try {
      var settings =
          new S3Settings(
              Map.of(
                  "AWS_ENDPOINT_URL", "http://127.0.0.1:" + sts.getAddress().getPort(),
                  "AWS_ACCESS_KEY_ID", "cluster",
                  "AWS_SECRET_ACCESS_KEY", "cluster-secret"));
      S3Credentials key = UserKeys.assumeRole(settings, "arn:aws:iam::1:role/ana", "ana");
      var tokens = new TaskTokens();
      tokens.replaceTokens(key.prependTo("HDTS\n".getBytes(UTF_8)));

      assertThat(tokens.getS3Key()).isEqualTo(new S3Credentials("id", "secret", "token+/="));
      assertThat(key.removeFrom(key.prependTo(new byte[] {-1, '\n'}))).containsExactly(-1, '\n');
      assertThat(key.toString()).doesNotContain("secret", "token");
      assertThatThrownBy(() -> UserKeys.assumeRole(settings, "arn:aws:iam::1:role/bob", "bob"))
          .hasMessageContaining("403 AccessDenied")
          .hasMessageNotContaining("hidden");
    } finally {
      sts.stop(0);
    }
  }

  @Test
  void errorDoesNotQuoteTheProfile(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("credentials"), "[default]\nhidden\n");

    assertThatThrownBy(() -> UserKeys.readProfile(new FileStorage(), StoragePath.of(file)))
        .hasMessageContaining("invalid syntax")
        .hasMessageNotContaining("hidden")
        .hasNoCause();
  }
}
