package dev.millrace.protocol.security;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates the digest that identifies artifacts and tokens. */
public final class Digests {
  private Digests() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }
}
