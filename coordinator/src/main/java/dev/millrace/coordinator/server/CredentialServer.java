package dev.millrace.coordinator.server;

import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CredentialRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers workers' requests for a job's storage tokens. Requests share a running call, so a silent
 * NameNode blocks one thread for each job, however often workers ask. Thread-safe.
 */
final class CredentialServer {
  private final Executor executor;
  private final Function<CredentialRequest, Optional<CoordinatorMessage>> issuer;

  /** For each running call, the senders of its reply by connection ID. */
  private final Map<CredentialRequest, Map<Long, Consumer<CoordinatorMessage>>> senders =
      new HashMap<>();

  CredentialServer(
      Executor executor, Function<CredentialRequest, Optional<CoordinatorMessage>> issuer) {
    this.executor = executor;
    this.issuer = issuer;
  }

  synchronized void serveRequest(
      CredentialRequest request, long connectionId, Consumer<CoordinatorMessage> sender) {
    if (!senders.containsKey(request)) {
      executor.execute(() -> issueCredentials(request));
    }
    senders.computeIfAbsent(request, _ -> new HashMap<>()).put(connectionId, sender);
  }

  private void issueCredentials(CredentialRequest request) {
    Optional<CoordinatorMessage> reply = Optional.empty();
    try {
      reply = issuer.apply(request);
    } finally {
      removeSenders(request).values().forEach(reply::ifPresent);
    }
  }

  private synchronized Map<Long, Consumer<CoordinatorMessage>> removeSenders(
      CredentialRequest request) {
    return Objects.requireNonNull(senders.remove(request));
  }
}
