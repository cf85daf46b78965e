package dev.millrace.worker;

import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The settings of one worker; {@link ConfigKeys} describes each.
 *
 * @param advertisedPort 0 to advertise the bound port
 */
public record WorkerOptions(
    String workerId,
    String zone,
    boolean isReclaimable,
    Duration decommissionTimeout,
    List<HostPort> coordinators,
    Path keyDirectory,
    List<Path> dataDirectories,
    int slotCount,
    long taskMemoryBytes,
    Optional<Long> scratchLimitBytes,
    HostPort bindAddress,
    String advertisedHost,
    int advertisedPort,
    List<String> executorOptions,
    Optional<Boolean> warmsUp,
    boolean forcesOffLoopback,
    boolean isolatesUsers,
    int minUserId) {

  public static WorkerOptions fromConfig(NodeConfig config) {
    Path dataDirectory = config.get(ConfigKeys.WORKER_DATA_DIRECTORY).toAbsolutePath().normalize();
    String host = config.getAdvertisedHost();
    long taskMemoryBytes = config.get(ConfigKeys.WORKER_TASK_MEMORY);
    return new WorkerOptions(
        config
            .find(ConfigKeys.WORKER_ID)
            .orElseGet(
                () -> host + "-" + HexFormat.of().toHexDigits(dataDirectory.toString().hashCode())),
        config.find(ConfigKeys.WORKER_ZONE).orElse(""),
        config.get(ConfigKeys.WORKER_RECLAIMABLE),
        config.get(ConfigKeys.WORKER_DECOMMISSION_TIMEOUT),
        config.get(ConfigKeys.COORDINATORS),
        config.get(ConfigKeys.KEY_DIRECTORY),
        Stream.concat(
                Stream.of(dataDirectory),
                config.find(ConfigKeys.WORKER_EXTRA_DATA_DIRECTORIES).orElse(List.of()).stream())
            .map(path -> path.toAbsolutePath().normalize())
            .distinct()
            .toList(),
        config
            .find(ConfigKeys.WORKER_SLOTS)
            .orElseGet(() -> NodeConfig.computeDefaultSlotCount(taskMemoryBytes)),
        taskMemoryBytes,
        config.find(ConfigKeys.WORKER_SCRATCH_LIMIT),
        new HostPort(config.get(ConfigKeys.BIND_HOST), config.get(ConfigKeys.WORKER_PORT)),
        host,
        config.find(ConfigKeys.WORKER_ADVERTISED_PORT).orElse(0),
        config
            .find(ConfigKeys.WORKER_EXECUTOR_OPTIONS)
            .filter(text -> !text.isBlank())
            .map(text -> List.of(text.strip().split("\\s+", -1)))
            .orElse(List.of()),
        config.find(ConfigKeys.WORKER_WARM_UP),
        config.get(ConfigKeys.WORKER_OFF_LOOPBACK),
        config.get(ConfigKeys.ISOLATE_USERS),
        config.get(ConfigKeys.MIN_USER_ID));
  }
}
