package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resolving a path makes no call to a NameNode. */
class MountTableTest {
  private static final String TABLE = "fs.viewfs.mounttable.localhost.";

  @TempDir Path directory;

  private final Map<String, String> settings =
      new TreeMap<>(
          Map.of(
              "fs.defaultFS",
              "hdfs://localhost:1",
              "fs.hdfs.impl",
              "org.apache.hadoop.fs.viewfs.ViewFileSystemOverloadScheme",
              TABLE + "link./logs/ads",
              "hdfs://127.0.0.1:2/current",
              TABLE + "link./cloud",
              "s3a://bucket/"));

  @Test
  void followsLinksAndTheFallback() throws IOException {
    assertThat(resolvePath("hdfs:///logs/ads/a")).isEqualTo("hdfs://127.0.0.1:2/current/a");
    assertThat(resolvePath("hdfs://localhost:1/logs/ads2"))
        .isEqualTo("hdfs://localhost:1/logs/ads2");
    settings.put(TABLE + "linkFallback", "hdfs://127.0.0.1:3/root");
    assertThat(resolvePath("hdfs:///other")).isEqualTo("hdfs://127.0.0.1:3/root/other");
    settings.remove("fs.hdfs.impl");
    assertThat(resolvePath("hdfs:///logs/ads")).isEqualTo("hdfs://localhost:1/logs/ads");
  }

  @Test
  void refusesWhatHasNoSingleTarget() {
    assertThatThrownBy(() -> resolvePath("hdfs:///logs")).hasMessageContaining("/logs/ads");
    assertThatThrownBy(() -> resolvePath("hdfs:///cloud/a")).hasMessageContaining("s3a");
    settings.put(TABLE + "link./a", "hdfs://localhost:1/a/b");
    assertThatThrownBy(() -> resolvePath("hdfs:///a/c")).hasMessageContaining("again");
    settings.put(TABLE + "linkRegex.^/(x)", "/$1");
    assertThatThrownBy(() -> resolvePath("hdfs:///b"))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("linkRegex");
  }

  private String resolvePath(String uri) throws IOException {
    var xml = new StringBuilder("<configuration>");
    settings.forEach(
        (name, value) ->
            xml.append(
                "<property><name>%s</name><value>%s</value></property>".formatted(name, value)));
    Files.writeString(directory.resolve("core-site.xml"), xml + "</configuration>");
    Files.writeString(directory.resolve("hdfs-site.xml"), "<configuration/>");
    try (var storage = new RoutingStorage(Map.of("HADOOP_CONF_DIR", directory.toString()))) {
      return storage.resolveCanonicalPath(StoragePath.parse(uri)).toString();
    }
  }
}
