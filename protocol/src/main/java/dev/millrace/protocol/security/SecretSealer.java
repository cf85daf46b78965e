package dev.millrace.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.millrace.protocol.message.Program;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts a submitter's secrets, which a successor needs, for the coordinator's log. */
public record SecretSealer(ClusterKeys keys) {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  /** The nonce is a MAC of the content, so that a repeated request equals the first one. */
  public ByteString sealSecrets(String user, Map<String, String> secrets) {
    if (secrets.isEmpty()) {
      return ByteString.EMPTY;
    }
    byte[] plain =
        Program.newBuilder().putAllSettings(new TreeMap<>(secrets)).build().toByteArray();
    var mac = Secrets.createMac(keys.deriveKey("sealed secrets: nonce"));
    mac.update((user + "\0").getBytes(UTF_8));
    byte[] nonce = Arrays.copyOf(mac.doFinal(plain), NONCE_BYTES);
    try {
      return ByteString.copyFrom(nonce)
          .concat(ByteString.copyFrom(createCipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plain)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Throws IllegalArgumentException if another cluster secret has sealed {@code message}. */
  public Map<String, String> openSecrets(ByteString message) {
    try {
      Cipher cipher =
          createCipher(Cipher.DECRYPT_MODE, message.substring(0, NONCE_BYTES).toByteArray());
      return Program.parseFrom(cipher.doFinal(message.substring(NONCE_BYTES).toByteArray()))
          .getSettingsMap();
    } catch (GeneralSecurityException | InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(
          "Cannot decrypt the job's catalog options, because the cluster secret has changed", e);
    }
  }

  private Cipher createCipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(keys.deriveKey("sealed secrets: key"), "AES"),
        new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }
}
