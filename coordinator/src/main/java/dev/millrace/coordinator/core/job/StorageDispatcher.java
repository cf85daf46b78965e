package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.state.Outbox;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Starts storage operations and routes each result to its callback. */
public final class StorageDispatcher {
  private final Outbox outbox;
  private final Map<Long, Consumer<StorageResult>> callbacks = new HashMap<>();
  private long operationCount;

  public StorageDispatcher(Outbox outbox) {
    this.outbox = outbox;
  }

  void startOperation(String user, StorageOperation operation, Consumer<StorageResult> callback) {
    long operationId = operationCount++;
    callbacks.put(operationId, callback);
    outbox.emitCommand(new Command.RunStorageOperation(operationId, user, operation));
  }

  public void onCompleted(long operationId, StorageResult result) {
    Consumer<StorageResult> callback = callbacks.remove(operationId);
    if (callback != null) {
      callback.accept(result);
    }
  }
}
