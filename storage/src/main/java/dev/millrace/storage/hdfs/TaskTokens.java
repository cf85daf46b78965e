package dev.millrace.storage.hdfs;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.s3.S3Credentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The latest tokens of {@link HdfsUser#issueCredentials} for a task's clients, which outlive any
 * one of them. It loads none of Hadoop's classes. Thread-safe.
 */
public final class TaskTokens {
  interface Listener {
    void acceptTokens(byte[] tokens) throws IOException;
  }

  private final List<Listener> listeners = new ArrayList<>();
  private byte[] tokens = {};
  private volatile @Nullable S3Credentials s3Key;

  public S3Credentials getS3Key() throws StorageException {
    S3Credentials key = s3Key;
    if (key == null) {
      throw StorageException.createPermissionError("The task has no S3 key of its submitter", null);
    }
    return key;
  }

  /**
   * Keeps the tokens or the {@linkplain S3Credentials#prependTo S3 key} that {@code issued} lacks.
   */
  public synchronized void replaceTokens(byte[] issued) throws IOException {
    Optional<S3Credentials> issuedKey = S3Credentials.findInTokens(issued);
    issuedKey.ifPresent(key -> s3Key = key);
    byte[] replacement = issuedKey.map(key -> key.removeFrom(issued)).orElse(issued);
    if (replacement.length > 0 && !Arrays.equals(tokens, replacement)) {
      tokens = replacement;
      for (Listener listener : listeners) {
        listener.acceptTokens(replacement);
      }
    }
  }

  synchronized void addListener(Listener listener) throws IOException {
    if (tokens.length > 0) {
      listener.acceptTokens(tokens);
    }
    listeners.add(listener);
  }
}
