package dev.millrace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.hdfs.HdfsUser;
import dev.millrace.storage.hdfs.TaskTokens;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.commit.OutputPathChecker;
import dev.millrace.table.listing.InputLister;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.key.KeyProvider;
import org.apache.hadoop.crypto.key.KeyProviderFactory;
import org.apache.hadoop.hdfs.DFSClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** In an HDFS encryption zone the client encrypts, so a stream that bypasses it corrupts data. */
@Timeout(180)
class EncryptionZoneTest {
  @Test
  void writesAndReadsWithHostPreferences(@TempDir Path directory) throws Exception {
    Configuration configuration = new Configuration();
    URI keyStore = URI.create("jceks://file" + directory.resolve("keys.jceks"));
    try (KeyProvider keys = KeyProviderFactory.get(keyStore, configuration)) {
      keys.createKey("key", KeyProvider.options(configuration));
      keys.flush();
    }
    try (var hdfs =
            new HdfsProcesses(
                directory,
                List.of(),
                Map.of("hadoop.security.key.provider.path", keyStore.toString()));
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath zone = hdfs.getRoot().resolve("zone");
      storage.createDirectory(zone);
      try (var client = new DFSClient(URI.create(zone.toString()), configuration)) {
        client.createEncryptionZone(zone.path(), "key");
      }

      storage.setHostPreferences(new HostPreferences(List.of("127.0.0.1"), List.of("127.0.0.1")));
      StoragePath file = zone.resolve("file");
      byte[] content = "campaign\t42\n".getBytes(UTF_8);
      storage.publishInlineFile(file, content); // Attributes would be plaintext.

      try (InputStream input = storage.openFile(file, 9)) {
        assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo("42\n");
      }
      InputFile pinned = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
      try (InputStream input =
          storage.openPinnedFile(pinned).openRanges(List.of(new FileRange(9, 3)))) {
        assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo("42\n");
      }
      assertThat(storage.readFile(file.withPath("/.reserved/raw" + file.path())))
          .hasSameSizeAs(content)
          .isNotEqualTo(content);

      storage.createDirectory(zone.resolve("inside"));
      OutputPathChecker.checkReplaceable(storage, zone.resolve("inside"), List.of());
      assertThatThrownBy(() -> OutputPathChecker.checkReplaceable(storage, zone, List.of()))
          .hasMessageContaining("is the root of an encryption zone");
      assertThatThrownBy(() -> storage.moveFile(file, hdfs.getRoot().resolve("outside")))
          .isExactlyInstanceOf(StorageException.class);

      assertAsksTheKmsOnceAsTheSubmitter(storage, zone, directory);
    }
  }

  private static void assertAsksTheKmsOnceAsTheSubmitter(
      FileSystem superuser, StoragePath zone, Path configuration) throws Exception {
    superuser.setOwner(zone, "submitter", "submitter");
    StoragePath file = zone.resolve("large");
    byte[] content = new byte[9_000_001];
    new Random(1).nextBytes(content);
    try (var kms = new FakeKms()) {
      HdfsProcesses.writeSiteFile(
          configuration,
          Map.of(
              "dfs.client.ignore.namenode.default.kms.uri",
              "true",
              "hadoop.security.key.provider.path",
              kms.getUri()));
      var environment = Map.of("HADOOP_CONF_DIR", configuration.toString());
      try (FileSystem storage =
          HdfsUser.ofTokens("submitter", environment, new TaskTokens()).connect(zone)) {
        storage.publishFile(file, content);
        InputFile pinned = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
        List<FileRange> ranges = List.of(new FileRange(0, 7), new FileRange(7, content.length - 7));
        kms.decryptingUsers.clear();
        try (InputStream input = storage.openPinnedFile(pinned).openRanges(ranges)) {
          assertThat(Arrays.mismatch(input.readAllBytes(), content)).isNegative();
        }
        assertThat(kms.decryptingUsers).containsExactly("submitter");
        assertThat(Arrays.mismatch(storage.readFile(file), content)).isNegative();

        kms.deniesAccess = true;
        assertThatThrownBy(() -> storage.openPinnedFile(pinned).openRanges(ranges).readAllBytes())
            .isExactlyInstanceOf(StorageException.class);
        assertThatThrownBy(() -> storage.publishFile(zone.resolve("denied"), content))
            .isExactlyInstanceOf(StorageException.class);
      }
    }
  }
}
