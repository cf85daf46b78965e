package dev.millrace.table.listing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.testsupport.s3.FaultProxy;
import dev.millrace.testsupport.s3.SeaweedServer;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3ListingTest {
  @Test
  void findsAnObjectThatMovesToAListedPrefixAndEqualObjectsOfTwoBuckets(@TempDir Path directory)
      throws Exception {
    SeaweedServer.assumeInstalled();
    StoragePath input = StoragePath.parse("s3://test/input");
    StoragePath otherInput = StoragePath.parse("s3://user/input");
    try (var server = new SeaweedServer(directory, LoopbackPorts::allocatePort);
        var proxy = new FaultProxy(server.getPort());
        var writer = new RoutingStorage(server.getEnvironment());
        var lister = new RoutingStorage(proxy.getEnvironment())) {
      for (StoragePath file :
          List.of(
              input.resolve("child/kept"),
              input.resolve("child/moving"),
              otherInput.resolve("child/kept"))) {
        writer.publishFile(file, new byte[1]);
      }
      var isFirst = new AtomicBoolean(true);
      var moved = new CountDownLatch(1);
      // The walk lists the child after its parent.
      proxy.setPolicy(
          request -> {
            if (request.getTarget().matches("/test.*prefix=input%2Fchild%2F(&.*)?")) {
              if (isFirst.getAndSet(false)) {
                try {
                  writer.transferFile(input.resolve("child/moving"), input.resolve("moved"));
                  writer.deleteFile(input.resolve("child/moving"));
                } catch (StorageException e) {
                  throw new UncheckedIOException(e);
                }
                moved.countDown();
              }
              moved.await();
            }
            return FaultProxy.Fault.NONE;
          });

      assertThat(InputLister.pinInputs(lister, List.of(input, otherInput)).files())
          .extracting(InputFile::path)
          .containsExactly(
              input.resolve("child/kept"),
              input.resolve("moved"),
              otherInput.resolve("child/kept"));
    }
  }
}
