package dev.millrace.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.table.StorageResult;
import dev.millrace.table.directory.DirectoryProbe;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PathProbesTest {
  private static final String URI = "file:///absent/output";
  private static final ServerConfig CONFIG =
      new ServerConfig(StoragePath.parse(URI), 20, CoreConfig.DEFAULT);

  @Test
  void aPathOnAHungMountIsUnreachableOnlyForItsProcessAndOnlyWhileItHangs() {
    var recovery = new CompletableFuture<Optional<?>>();
    var hungStorage =
        (FileSystem)
            Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, _, _) -> recovery.join());
    var result = new CompletableFuture<StorageResult>();
    var operation =
        new StorageOperation.PlanJob(
            JobKey.getDefaultInstance(), JobRequest.newBuilder().setOutputUri(URI).build(), false);
    try (var leader = new PathProbes(CONFIG, new DirectoryProbe(hungStorage));
        var hungStandby = new PathProbes(CONFIG, new DirectoryProbe(hungStorage));
        var standby = new PathProbes(CONFIG, new DirectoryProbe(new FileStorage()))) {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStagingDirectoryIsUnreachableWithoutAWritableMount(
      boolean isReadOnly, @TempDir Path directory) throws IOException {
    Path staging = Files.createDirectory(directory.resolve(".millrace-" + new UUID(1, 2)));
    JobPlan plan =
        JobPlan.newBuilder()
            .setOutputUri(StoragePath.of(directory.resolve("output")).toString())
            .setStagingUri(StoragePath.of(staging).toString())
            .build();
    Optional<?> status = new FileStorage().findStatus(StoragePath.of(staging));
    var faultyStorage =
        (FileSystem)
            Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, _) ->
                    method.getName().equals("findStatus")
                        ? status.filter(_ -> isReadOnly)
                        : (Object) isReadOnly);
    var operation = new StorageOperation.ResolveOutcome(JobKey.getDefaultInstance(), plan, "");
    List<String> uris = List.of(plan.getStagingUri());
    try (var leader = new PathProbes(CONFIG, new DirectoryProbe(faultyStorage));
        var faultyStandby = new PathProbes(CONFIG, new DirectoryProbe(faultyStorage));
        var standby = new PathProbes(CONFIG, new DirectoryProbe(new FileStorage()))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                leader.watchOperation(operation, () -> new StorageResult.Unavailable("no mount"));
                return leader.listUnreachableUris();
              },
              uris::equals);
      await()
          .forever()
          .until(
              () -> {
                assertThat(faultyStandby.reachesAny(uris)).isFalse();
                return standby.reachesAny(uris);
              });
    }
  }

  @Test
  void aRefusedSubmissionReportsAReadOnlyMount(@TempDir Path directory) throws IOException {
    Optional<?> status = new FileStorage().findStatus(StoragePath.of(directory));
    var readOnlyStorage =
        (FileSystem)
            Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, _) -> method.getName().equals("findStatus") ? status : (Object) true);
    JobPlan plan = JobPlan.newBuilder().setOutputUri(URI).build();
    var operation =
        new StorageOperation.PrepareOutput(
            JobKey.getDefaultInstance(), plan, Map.of(), 0, List.of());
    try (var leader = new PathProbes(CONFIG, new DirectoryProbe(readOnlyStorage))) {
      await("the leader reports the path")
          .atMost(Duration.ofSeconds(2))
          .until(
              () -> {
                leader.watchOperation(
                    operation, () -> new StorageResult.Failed("Read-only file system"));
                return !leader.listUnreachableUris().isEmpty();
              });
    }
  }
}
