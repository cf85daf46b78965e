package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.ssl.SSLFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HadoopConfigurationsTest {
  private static final String TRUSTSTORE_KEY = "ssl.client.truststore.location";

  @TempDir Path directory;

  @Test
  void passesTheTlsSettingsOfTheSiteToHadoop() throws IOException {
    writeSetting("ssl-client.xml", TRUSTSTORE_KEY, "/default.jks");
    assertThat(readTlsConfiguration().get(TRUSTSTORE_KEY)).isEqualTo("/default.jks");

    writeSetting("other.xml", TRUSTSTORE_KEY, "/other.jks");
    writeSetting("core-site.xml", "hadoop.ssl.client.conf", "other.xml");
    assertThat(readTlsConfiguration().get(TRUSTSTORE_KEY)).isEqualTo("/other.jks");

    writeSetting("core-site.xml", TRUSTSTORE_KEY, "/core.jks");
    assertThat(readTlsConfiguration().get(TRUSTSTORE_KEY)).isEqualTo("/core.jks");
  }

  @Test
  void malformedTlsSettingsDoNotAffectOtherSettings() throws IOException {
    Files.writeString(directory.resolve("ssl-client.xml"), "");
    writeSetting("core-site.xml", "fs.defaultFS", "hdfs://billing");

    assertThat(readTlsConfiguration().get("fs.defaultFS")).isEqualTo("hdfs://billing");
  }

  private Configuration readTlsConfiguration() throws IOException {
    Configuration site =
        HadoopConfigurations.loadSiteConfiguration(Map.of("HADOOP_CONF_DIR", directory.toString()));
    return SSLFactory.readSSLConfiguration(
        HadoopConfigurations.createUserConfiguration(site), SSLFactory.Mode.CLIENT);
  }

  private void writeSetting(String fileName, String key, String value) throws IOException {
    Files.writeString(
        directory.resolve(fileName),
        "<configuration><property><name>%s</name><value>%s</value></property></configuration>"
            .formatted(key, value));
  }
}
