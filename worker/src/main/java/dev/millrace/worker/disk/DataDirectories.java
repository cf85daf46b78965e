package dev.millrace.worker.disk;

import dev.millrace.storage.IoErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's data directories, one on each disk, and which of them accept writes. Attempts use them
 * all. The home directory also holds the jobs' artifacts and the executors' temporary files;
 * another replaces it when it fails. Thread-safe.
 */
public final class DataDirectories implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectories.class);
  private static final int FAILED_PROBES_UNTIL_FAILURE = 2;

  private final List<DataDirectory> directories;
  private final int[] failedProbeCounts;
  private volatile List<DataDirectory> healthyDirectories;
  private volatile DataDirectory home;

  private DataDirectories(List<DataDirectory> directories) {
    this.directories = List.copyOf(directories);
    failedProbeCounts = new int[directories.size()];
    healthyDirectories = this.directories;
    home = directories.getFirst();
  }

  /** Opens those of {@code roots} that are usable, and fails if none is. */
  public static DataDirectories open(List<Path> roots) throws IOException {
    List<DataDirectory> directories = new ArrayList<>();
    List<IOException> failures = new ArrayList<>();
    for (Path root : roots) {
      try {
        directories.add(DataDirectory.open(root));
      } catch (IOException e) {
        failures.add(e);
      }
    }
    if (directories.isEmpty()) {
      throw failures.getFirst();
    }
    for (IOException failure : failures) {
      LOG.warn("Starting without a data directory: {}", IoErrors.describeFailure(failure));
    }
    return new DataDirectories(directories);
  }

  public DataDirectory getHome() {
    return home;
  }

  public List<DataDirectory> listAll() {
    return directories;
  }

  /** Returns at least one directory. */
  public List<DataDirectory> listHealthy() {
    return healthyDirectories;
  }

  public boolean isOnFailedDisk(Path file) {
    return healthyDirectories.stream().noneMatch(healthy -> file.startsWith(healthy.getRoot()));
  }

  /**
   * Tests each directory with a write, and returns whether the home directory has changed. If all
   * fail, the cause is unlikely to be their disks, and nothing changes.
   */
  public synchronized boolean probeDisks() {
    if (directories.size() == 1) {
      return false;
    }
    List<DataDirectory> healthy = new ArrayList<>();
    for (int index = 0; index < directories.size(); index++) {
      try {
        directories.get(index).writeProbeFile();
        failedProbeCounts[index] = 0;
      } catch (IOException e) {
        if (++failedProbeCounts[index] == FAILED_PROBES_UNTIL_FAILURE) {
          LOG.warn("A data directory has failed: {}", IoErrors.describeFailure(e));
        }
      }
      if (failedProbeCounts[index] < FAILED_PROBES_UNTIL_FAILURE) {
        healthy.add(directories.get(index));
      }
    }
    if (Arrays.stream(failedProbeCounts).noneMatch(count -> count == 0)) {
      return false;
    }
    healthyDirectories = List.copyOf(healthy);
    if (healthy.contains(home)) {
      return false;
    }
    home = healthy.getFirst();
    return true;
  }

  /** Returns the ID of the cluster that any directory belongs to, or "" if all are new. */
  public String getClusterId() {
    return directories.stream()
        .map(DataDirectory::getClusterId)
        .filter(id -> !id.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Assigns new directories to {@code expectedId}, and refuses one of another cluster. */
  public void joinCluster(String expectedId) throws IOException {
    for (DataDirectory directory : directories) {
      directory.joinCluster(expectedId);
    }
  }

  public long getFreeBytes() {
    return healthyDirectories.stream().mapToLong(DataDirectory::getFreeBytes).sum();
  }

  @Override
  public void close() {
    directories.forEach(DataDirectory::close);
  }
}
