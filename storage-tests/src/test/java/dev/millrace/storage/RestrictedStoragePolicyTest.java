package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.millrace.storage.routing.RoutingStorage;
import java.net.URI;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RestrictedStoragePolicyTest {
  @Test
  void leavesOutAPolicyThatOnlyASuperuserMaySet(@TempDir Path directory) throws Exception {
    try (var hdfs =
            new HdfsProcesses(
                directory,
                List.of(),
                Map.of("dfs.storage.policy.permissions.superuser-only", "true"));
        var storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath source = hdfs.getRoot().resolve("old");
      StoragePath target = hdfs.getRoot().resolve("new");
      storage.createDirectory(source);
      storage.createDirectory(target);
      storage.setOwner(target, "ana", "ana");
      try (var client = new DFSClient(URI.create(hdfs.getRoot().toString()), new Configuration())) {
        client.setStoragePolicy(source.path(), "WARM");
      }
      PrivilegedExceptionAction<Object> copy =
          () -> {
            try (var userStorage = new RoutingStorage(Map.of())) {
              userStorage.copyReplication(source, target);
            }
            return null;
          };

      assertThatCode(() -> UserGroupInformation.createRemoteUser("ana").doAs(copy))
          .doesNotThrowAnyException();
    }
  }
}
