package dev.millrace.protocol.config;

import static dev.millrace.protocol.config.ConfigKey.ofBytes;
import static dev.millrace.protocol.config.ConfigKey.ofFlag;
import static dev.millrace.protocol.config.ConfigKey.ofInteger;
import static dev.millrace.protocol.config.ConfigKey.ofPath;
import static dev.millrace.protocol.config.ConfigKey.ofPort;
import static dev.millrace.protocol.config.ConfigKey.ofText;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Every key of the configuration file. */
public final class ConfigKeys {
  private static final Map<String, ConfigKey<?>> KEYS_BY_NAME = new TreeMap<>();

  /** The control addresses of all coordinators, standbys included. */
  public static final ConfigKey<List<HostPort>> COORDINATORS =
      registerKey(new ConfigKey<>("coordinators", null, HostPort::parseList));

  /** The directory that holds the cluster secret and certificate. */
  public static final ConfigKey<Path> KEY_DIRECTORY = registerKey(ofPath("key-directory"));

  /** The address on which a node listens. */
  public static final ConfigKey<String> BIND_HOST =
      registerKey(ConfigKey.ofHost("bind-host", "127.0.0.1"));

  /** The host at which others reach this node; see {@link NodeConfig#getAdvertisedHost}. */
  public static final ConfigKey<String> ADVERTISED_HOST =
      registerKey(ConfigKey.ofHost("advertised-host", null));

  /** Runs each job with its submitter's OS account and storage rights. Equal on all nodes. */
  public static final ConfigKey<Boolean> ISOLATE_USERS =
      registerKey(ofFlag("security.isolate-users"));

  /** The lowest ID of an OS account that a job may run as. */
  public static final ConfigKey<Integer> MIN_USER_ID =
      registerKey(ofInteger("security.min-user-id", "1000", 1, 999_999_999));

  /** The ARN of the role with which an isolated user reaches S3. It may contain {@code {user}}. */
  public static final ConfigKey<String> S3_ROLE = registerKey(ofText("security.s3-role", null));

  /** Lets several users submit although their jobs are not isolated from each other. */
  public static final ConfigKey<Boolean> SHARED_IDENTITY =
      registerKey(ofFlag("security.shared-identity"));

  public static final ConfigKey<String> COORDINATOR_ID =
      registerKey(ofText("coordinator.id", null));

  /** The {@code file:}, {@code hdfs:} or {@code s3:} directory that holds the coordinator's log. */
  public static final ConfigKey<String> STATE_URI =
      registerKey(ConfigKey.ofUri("coordinator.state-uri"));

  public static final ConfigKey<Integer> CONTROL_PORT =
      registerKey(ofPort("coordinator.control-port", "7401"));

  public static final ConfigKey<Integer> HTTP_PORT =
      registerKey(ofPort("coordinator.http-port", "7400"));

  /** The time for which a leader may be unresponsive before a standby takes over. */
  public static final ConfigKey<Integer> TAKEOVER_TIMEOUT_MILLIS =
      registerKey(ofInteger("coordinator.takeover-timeout-millis", "3000", 300, 3_600_000));

  /** The silence after which a connected worker counts as lost. If absent, 10 seconds. */
  public static final ConfigKey<Integer> WORKER_TIMEOUT_MILLIS =
      registerKey(ofInteger("coordinator.worker-timeout-millis", null, 1000, 3_600_000));

  /** The limit on jobs that are queued or running. If absent, 1,000. */
  public static final ConfigKey<Integer> MAX_ACTIVE_JOBS =
      registerKey(ofInteger("coordinator.max-active-jobs", null, 1, 100_000));

  /** The number of ended jobs that status queries can still find. If absent, 1,000. */
  public static final ConfigKey<Integer> MAX_HISTORY_JOBS =
      registerKey(ofInteger("coordinator.max-history-jobs", null, 1, 100_000));

  /** Unique in the cluster. If absent, it is derived from the host and the data directory. */
  public static final ConfigKey<String> WORKER_ID = registerKey(ofText("worker.id", null));

  /** The failure domain: workers of one zone may be lost together. */
  public static final ConfigKey<String> WORKER_ZONE = registerKey(ofText("worker.zone", null));

  /** Whether the machine may be taken away at any time, as a spot instance may. */
  public static final ConfigKey<Boolean> WORKER_RECLAIMABLE =
      registerKey(ofFlag("worker.reclaimable"));

  /** How long a worker may stay after SIGTERM. */
  public static final ConfigKey<Duration> WORKER_DECOMMISSION_TIMEOUT =
      registerKey(new ConfigKey<>("worker.decommission-timeout", "25s", ConfigKey::parseDuration));

  public static final ConfigKey<Path> WORKER_DATA_DIRECTORY =
      registerKey(ofPath("worker.data-directory"));

  /** More data directories, comma-separated, each on a disk of its own. */
  public static final ConfigKey<List<Path>> WORKER_EXTRA_DATA_DIRECTORIES =
      registerKey(
          new ConfigKey<>(
              "worker.extra-data-directories",
              null,
              text ->
                  Stream.of(text.split(",", -1))
                      .map(String::strip)
                      .filter(path -> !path.isEmpty())
                      .map(UserPaths::parsePath)
                      .toList()));

  /** Concurrent tasks. If absent, as many as both the processors and the memory allow. */
  public static final ConfigKey<Integer> WORKER_SLOTS =
      registerKey(ofInteger("worker.slots", null, 1, 1024));

  /** The heap of one executor, and also the limit for a task's child processes. */
  public static final ConfigKey<Long> WORKER_TASK_MEMORY =
      registerKey(ofBytes("worker.task-memory", "1g", 32L << 20));

  /** The local disk space that one attempt may use. */
  public static final ConfigKey<Long> WORKER_SCRATCH_LIMIT =
      registerKey(ofBytes("worker.scratch-limit", null, 1L << 20));

  /** The port on which the shuffle server listens; 0 selects a free port. */
  public static final ConfigKey<Integer> WORKER_PORT = registerKey(ofPort("worker.port", "0"));

  /** The port at which others reach the shuffle server, if it differs from the bound port. */
  public static final ConfigKey<Integer> WORKER_ADVERTISED_PORT =
      registerKey(ofInteger("worker.advertised-port", null, 1, 65535));

  /** Additional JVM options for executors, separated by spaces. */
  public static final ConfigKey<String> WORKER_EXECUTOR_OPTIONS =
      registerKey(ofText("worker.executor-options", null));

  /**
   * Whether a new executor spends its first idle seconds on built-in jobs, which shortens its first
   * real job ({@code journal/decisions/data-path-warm-up.md}). If absent, it is off for a worker on
   * loopback: a local cluster is often stopped before it has repaid that CPU time. Turn it on if it
   * stays up.
   */
  public static final ConfigKey<Boolean> WORKER_WARM_UP =
      registerKey(ofFlag("worker.warm-up", null));

  /**
   * Whether a worker on loopback compresses and encrypts its shuffle, and warms up, as it does
   * between machines. That only costs time, so turn it on for benchmarks alone.
   */
  public static final ConfigKey<Boolean> WORKER_OFF_LOOPBACK =
      registerKey(ofFlag("worker.off-loopback", "false"));

  private ConfigKeys() {}

  static Map<String, ConfigKey<?>> getKeysByName() {
    return Collections.unmodifiableMap(KEYS_BY_NAME);
  }

  private static <T> ConfigKey<T> registerKey(ConfigKey<T> key) {
    KEYS_BY_NAME.put(key.name(), key);
    return key;
  }
}
