package dev.millrace.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.coordinator.core.event.Caller;
import dev.millrace.protocol.security.Digests;
import dev.millrace.protocol.security.PrivateFiles;
import dev.millrace.protocol.security.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HexFormat;

/** Bearer tokens of clients. The cluster secret does not reveal them. */
public final class AccessTokens {
  /** The first administrator's token. Needed by coordinators, but not by workers. */
  public static final String ADMIN_TOKEN_FILE_NAME = "admin.token";

  private static final int MIN_TOKEN_LENGTH = 32;

  private AccessTokens() {}

  public static void generateAdminTokenIfAbsent(Path keyDirectory) throws IOException {
    PrivateFiles.createDirectories(keyDirectory);
    Path file = keyDirectory.resolve(ADMIN_TOKEN_FILE_NAME);
    if (!Files.exists(file)) {
      PrivateFiles.writeFile(file, (generateToken() + "\n").getBytes(UTF_8));
    }
  }

  static String readAdminToken(Path keyDirectory) throws IOException {
    Path file = keyDirectory.resolve(ADMIN_TOKEN_FILE_NAME);
    if (!Files.isReadable(file)) {
      throw new IOException(
          file + " is missing or not readable; 'millrace keys generate' creates it");
    }
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      throw new IOException("every user can read " + file + "; set its mode to 0600");
    }
    String token = Files.readString(file).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IOException(file + " must hold at least " + MIN_TOKEN_LENGTH + " characters");
    }
    return token;
  }

  static String generateToken() {
    return formatToken(Secrets.generateSecret());
  }

  /**
   * Returns the same token for each repetition of a request, on any coordinator, although only its
   * hash is stored. Neither {@code issuerCredential} nor {@code idempotencyKey} is in the log.
   */
  static String deriveToken(String issuerCredential, String idempotencyKey, Caller owner) {
    return formatToken(
        Secrets.deriveKey(issuerCredential.getBytes(UTF_8), owner + "\0" + idempotencyKey));
  }

  private static String formatToken(byte[] secret) {
    return "millrace_" + HexFormat.of().formatHex(secret);
  }

  static String hashToken(String token) {
    return HexFormat.of().formatHex(Digests.createSha256().digest(token.getBytes(UTF_8)));
  }
}
