package dev.millrace.storage.s3;

import dev.millrace.storage.StorageException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a process reaches S3: the variables of AWS's own tools. It loads none of the SDK. */
public final class S3Settings {
  /** Supplies a user's current credentials, before each request. */
  public interface UserCredentials {
    S3Credentials getCredentials() throws StorageException;
  }

  private final Map<String, String> environment;
  final @Nullable UserCredentials userCredentials;

  /** Uses the keys in {@code environment}, or else the SDK's default chain. */
  public S3Settings(Map<String, String> environment) {
    this(environment, null);
  }

  private S3Settings(Map<String, String> environment, @Nullable UserCredentials userCredentials) {
    this.environment = environment;
    this.userCredentials = userCredentials;
  }

  /** Uses only {@code credentials}, and never those of this process. */
  public static S3Settings createForUser(
      Map<String, String> environment, UserCredentials credentials) {
    return new S3Settings(environment, credentials);
  }

  /** Returns the first of the variables {@code names} that is not empty. */
  Optional<String> findVariable(String... names) {
    return Stream.of(names)
        .map(environment::get)
        .filter(Objects::nonNull)
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
