package dev.millrace.protocol.config;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;

/**
 * A validated set of {@link ConfigKeys}. Every method reports errors as {@link ConfigException}.
 */
public final class NodeConfig {
  private final Map<String, String> values;

  private NodeConfig(Map<String, String> values) {
    this.values = Map.copyOf(values);
    values.forEach((name, text) -> parseValue(getKey(name), text));
  }

  /** Creates a configuration from values by key name. */
  public static NodeConfig of(Map<String, String> values) {
    return new NodeConfig(values);
  }

  /** Reads a UTF-8 properties file. Relative paths in it are resolved against its directory. */
  public static NodeConfig load(Path file) {
    if (!Files.isReadable(file)) {
      throw new ConfigException("the configuration file " + file + " is missing or not readable");
    }
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (CharacterCodingException e) {
      throw new ConfigException("the configuration file " + file + " is not valid UTF-8", e);
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException(
          "cannot read the configuration file " + file + ": " + e.getMessage(), e);
    }
    Map<String, String> values = new HashMap<>();
    for (String name : properties.stringPropertyNames()) {
      String text = properties.getProperty(name).strip();
      try {
        Object value = parseValue(getKey(name), text);
        if (value instanceof Path
            || (name.equals(ConfigKeys.STATE_URI.name()) && !text.contains(":/"))) {
          text = file.toAbsolutePath().resolveSibling(value.toString()).toString();
        } else if (name.equals(ConfigKeys.WORKER_EXTRA_DATA_DIRECTORIES.name())) {
          text =
              parseValue(ConfigKeys.WORKER_EXTRA_DATA_DIRECTORIES, text).stream()
                  .map(path -> file.toAbsolutePath().resolveSibling(path).toString())
                  .collect(Collectors.joining(","));
        }
      } catch (ConfigException e) {
        throw new ConfigException(file + ": " + e.getMessage(), e);
      }
      values.put(name, text);
    }
    return new NodeConfig(values);
  }

  /**
   * Returns a copy in which {@code overrides}, by key name, replace this configuration's values.
   */
  public NodeConfig withOverrides(Map<String, String> overrides) {
    Map<String, String> merged = new HashMap<>(values);
    merged.putAll(overrides);
    return new NodeConfig(merged);
  }

  /** Returns the value or default of {@code key}, if it has either. */
  public <T> Optional<T> find(ConfigKey<T> key) {
    return Optional.ofNullable(values.getOrDefault(key.name(), key.defaultText()))
        .map(text -> parseValue(key, text));
  }

  /** Returns the value or default of {@code key}, which must have either. */
  public <T> T get(ConfigKey<T> key) {
    return find(key)
        .orElseThrow(() -> new ConfigException("the setting " + key.name() + " is required"));
  }

  /** Returns the keys {@code catalog.NAME.KEY}, which Iceberg interprets, with their values. */
  public Map<String, String> getCatalogSettings() {
    Map<String, String> settings = new HashMap<>(values);
    settings.keySet().removeIf(name -> !isCatalogKey(name));
    return settings;
  }

  private static boolean isCatalogKey(String name) {
    return name.startsWith("catalog.") && name.matches("catalog\\.[\\w-]+\\..+");
  }

  /** Returns advertised-host, or else bind-host, or the host name if that is a wildcard. */
  public String getAdvertisedHost() {
    String host = find(ConfigKeys.ADVERTISED_HOST).orElseGet(() -> get(ConfigKeys.BIND_HOST));
    if (!host.equals("0.0.0.0") && !host.equals("::")) {
      return host;
    }
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      throw new ConfigException("cannot determine this machine's name; set advertised-host", e);
    }
  }

  private static ConfigKey<?> getKey(String name) {
    ConfigKey<?> key =
        isCatalogKey(name) ? ConfigKey.ofText(name, null) : ConfigKeys.getKeysByName().get(name);
    if (key == null) {
      throw new ConfigException(
          "unknown setting '"
              + name
              + "'; the settings are "
              + String.join(", ", ConfigKeys.getKeysByName().keySet()));
    }
    return key;
  }

  private static <T> T parseValue(ConfigKey<T> key, String text) {
    if (text.isEmpty()) {
      throw new ConfigException("the setting " + key.name() + " is empty");
    }
    try {
      return key.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("invalid " + key.name() + ": " + e.getMessage(), e);
    }
  }

  /** Returns one slot for each processor, but leaves a quarter of the memory to the system. */
  public static int computeDefaultSlotCount(long taskMemoryBytes) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        memoryBytes * 3 / 4 / taskMemoryBytes, 1, Runtime.getRuntime().availableProcessors());
  }
}
