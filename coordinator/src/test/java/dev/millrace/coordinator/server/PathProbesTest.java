package dev.millrace.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PathProbesTest {
  private static final String URI = "file:///absent/output";
  private static final ServerConfig CONFIG =
      new ServerConfig(StoragePath.parse(URI), 20, CoreConfig.DEFAULT);

  @Test
  void aPathOnAHungMountIsUnreachableOnlyForItsProcessAndOnlyWhileItHangs() {
    var recovery = new CompletableFuture<Optional<?>>();
    var hungStorage =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, _, _) -> recovery.join());
    var result = new CompletableFuture<StorageResult>();
    var operation =
        new StorageOperation.PlanJob(
            JobKey.getDefaultInstance(), JobRequest.newBuilder().setOutputUri(URI).build());
    try (var leader = new PathProbes(CONFIG, hungStorage);
        var hungStandby = new PathProbes(CONFIG, hungStorage);
        var standby = new PathProbes(CONFIG, new FileStorage())) {
      Thread.startVirtualThread(() -> leader.watchOperation(operation, result::join));

      await().forever().until(leader::listUnreachableUris, List.of(URI)::equals);
      await()
          .forever()
          .until(
              () -> {
                assertThat(hungStandby.reachesAny(List.of(URI))).isFalse();
                return standby.reachesAny(List.of(URI));
              });

      recovery.complete(Optional.empty()); // The operation is now merely long.
      await().forever().until(leader::listUnreachableUris, List::isEmpty);
      result.complete(new StorageResult.Done());
    }
  }
}
