package dev.millrace.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Random secrets, and keys derived from them with HMAC-SHA256. */
public final class Secrets {
  /** The length of a secret, a nonce and a derived key. */
  public static final int LENGTH_BYTES = 32;

  private static final String MAC_ALGORITHM = "HmacSHA256";

  private Secrets() {}

  public static byte[] generateSecret() {
    byte[] secret = new byte[LENGTH_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  /** Returns a key that reveals neither {@code secret} nor the key for another {@code purpose}. */
  public static byte[] deriveKey(byte[] secret, String purpose) {
    return createMac(secret).doFinal(purpose.getBytes(UTF_8));
  }

  public static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", e);
    }
  }
}
