package dev.millrace.storage.hdfs;

import static java.util.Map.entry;

import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the Hadoop client's configuration from the environment, and logs in. */
final class HadoopConfigurations {
  private static final Logger LOG = LoggerFactory.getLogger(HadoopConfigurations.class);

  /**
   * Applied where the site's files are silent. Hadoop's own values wait a minute for a dead peer.
   */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          entry("dfs.client.socket-timeout", "6000"),
          entry("dfs.client.retry.window.base", "200"),
          entry("ipc.client.connect.timeout", "3000"),
          entry("ipc.client.connect.max.retries", "1"),
          entry("ipc.client.connect.max.retries.on.timeouts", "1"),
          entry("ipc.client.connect.retry.interval", "100"),
          entry("ipc.client.rpc-timeout.ms", "30000"),
          entry("ipc.client.connection.maxidletime", "60000"),
          entry("dfs.client.failover.sleep.base.millis", "100"),
          entry("dfs.client.failover.sleep.max.millis", "1000"));

  /**
   * Reads local block files directly, with checksums and without a native library. The client
   * reverts to TCP if the DataNode does not list the user in {@code
   * dfs.block.local-path-access.user}.
   */
  private static final Map<String, String> SHORT_CIRCUIT_DEFAULTS =
      Map.of(
          "dfs.client.read.shortcircuit", "true",
          "dfs.client.use.legacy.blockreader.local", "true");

  private static boolean loggedIn;

  private HadoopConfigurations() {}

  /** Reads only the site's own settings, from {@code HADOOP_CONF_DIR}. */
  static Configuration loadSiteConfiguration(Map<String, String> environment)
      throws StorageException {
    Configuration site = new Configuration(false);
    String directory = environment.getOrDefault("HADOOP_CONF_DIR", "");
    if (!directory.isEmpty()) {
      if (!Files.isDirectory(Path.of(directory))) {
        throw new StorageException("HADOOP_CONF_DIR is not a directory: " + directory);
      }
      for (String name : List.of("core-site.xml", "hdfs-site.xml")) {
        site.addResource(new org.apache.hadoop.fs.Path(Path.of(directory, name).toUri()));
      }
      addTlsSettings(
          site, Path.of(directory, site.get("hadoop.ssl.client.conf", "ssl-client.xml")));
    }
    return site;
  }

  /** Hadoop seeks {@code file} only on the class path, and otherwise uses the client's settings. */
  private static void addTlsSettings(Configuration site, Path file) {
    if (Files.isReadable(file)) {
      var settings = new Configuration(false);
      settings.addResource(new org.apache.hadoop.fs.Path(file.toUri()));
      try {
        settings.forEach(setting -> site.setIfUnset(setting.getKey(), setting.getValue()));
      } catch (RuntimeException e) {
        LOG.warn("Cannot parse {}, which only a KMS with https needs: {}", file, e.toString());
      }
    }
  }

  /** For the identity of this process. */
  static Configuration createClientConfiguration(Configuration site) {
    return createConfiguration(
        site, site.get("dfs.client.read.shortcircuit") == null ? SHORT_CIRCUIT_DEFAULTS : Map.of());
  }

  /** For a job's submitter, who must not be able to open the DataNode's block files. */
  static Configuration createUserConfiguration(Configuration site) {
    // Clients of one context share its choice of block reader.
    return createConfiguration(site, Map.of("dfs.client.context", "submitter"));
  }

  private static Configuration createConfiguration(
      Configuration site, Map<String, String> readerDefaults) {
    // Loading HdfsConfiguration later would make a plain Configuration parse its XML files again.
    Configuration configuration = new HdfsConfiguration();
    DEFAULTS.forEach(configuration::set);
    configuration.set("dfs.checksum.combine.mode", "COMPOSITE_CRC"); // See findStoredCrc32c.
    readerDefaults.forEach(configuration::set);
    site.forEach(setting -> configuration.set(setting.getKey(), setting.getValue()));
    configuration.setBoolean("dfs.client.read.shortcircuit.skip.checksum", false);
    return configuration;
  }

  /** Logs in once for the process. Hadoop's RPC client renews a keytab login when it expires. */
  static synchronized void logIn(Configuration configuration, Map<String, String> environment)
      throws IOException {
    if (loggedIn) {
      return;
    }
    UserGroupInformation.setConfiguration(configuration);
    String principal = environment.get("MILLRACE_KERBEROS_PRINCIPAL");
    String keytab = environment.get("MILLRACE_KERBEROS_KEYTAB");
    if (principal != null && keytab != null) {
      UserGroupInformation.loginUserFromKeytab(
          SecurityUtil.getServerPrincipal(principal, ""), keytab);
    } else if (principal != null || keytab != null) {
      throw new StorageException(
          "Set both MILLRACE_KERBEROS_PRINCIPAL and MILLRACE_KERBEROS_KEYTAB, or neither");
    }
    loggedIn = true;
  }
}
