package dev.millrace.coordinator.core.scheduling;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.protocol.message.InputRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets jobs that read the same files share one read of each split. When a map of one job has read a
 * split on a host, the other jobs' maps of that split run there next, from the page cache. A job
 * that arrives late thereby joins the scan where it is. See {@code journal/shared-scans.md}.
 */
public final class SharedScans {
  private static final int MAX_GROUP_SIZE = 16;

  /** With more cached maps than this for each slot, a host stops reading until it has caught up. */
  private static final int MAX_CACHED_MAPS_PER_SLOT = 4;

  /** The maps whose splits start in one file, in the order of their offsets. */
  private record MapRange(int firstIndex, int endIndex) {}

  private static final class Scan {
    private final Job job;

    /** This job first, then the others that read some of its files. */
    private final List<Job> group = new ArrayList<>();

    /** Where another job has last read, or is reading, the split of each pending map. */
    private final Map<Task, Host> readingHosts = new HashMap<>();

    /** Maps whose split has been read completely, the latest first. */
    private final Map<Host, SequencedSet<Task>> cachedMaps = new HashMap<>();

    private final Set<Attempt> cachedAttempts = new HashSet<>();
    private @Nullable Map<String, MapRange> mapsByFile;

    private Scan(Job job) {
      this.job = job;
      group.add(job);
    }

    private Map<String, MapRange> getMapsByFile() {
      if (mapsByFile == null) {
        mapsByFile = new HashMap<>();
        for (int index = 0; index < job.getMaps().getTaskCount(); index++) {
          mapsByFile.merge(
              getFirstRange(index).getUri(),
              new MapRange(index, index + 1),
              (earlier, later) -> new MapRange(earlier.firstIndex(), later.endIndex()));
        }
      }
      return mapsByFile;
    }

    /** Lists the pending maps whose splits start in {@code range}. */
    private List<Task> listPendingMaps(InputRange range) {
      MapRange maps = getMapsByFile().get(range.getUri());
      if (maps == null) {
        return List.of();
      }
      // All but the last split of a file have one length.
      long splitBytes = Math.max(1, getFirstRange(maps.firstIndex()).getLength());
      long count = (long) maps.endIndex() - maps.firstIndex();
      int first =
          maps.firstIndex() + (int) Math.min(count, Math.ceilDiv(range.getOffset(), splitBytes));
      int end =
          maps.firstIndex()
              + (int)
                  Math.min(count, Math.ceilDiv(range.getOffset() + range.getLength(), splitBytes));
      return job.getMaps().getTasks().subList(first, end).stream().filter(Task::isPending).toList();
    }

    private InputRange getFirstRange(int mapIndex) {
      return job.getLedger().getPlan().getSplits(mapIndex).getRanges(0);
    }

    /** Returns whether the map was cached on the host that was to run it. */
    private boolean forgetMap(Task map, Host runner) {
      Host host = readingHosts.remove(map);
      return host != null && getCachedMaps(host).remove(map) && host.equals(runner);
    }

    private SequencedSet<Task> getCachedMaps(Host host) {
      return cachedMaps.computeIfAbsent(host, _ -> new LinkedHashSet<>());
    }
  }

  private final Map<Job, Scan> scans = new LinkedHashMap<>();

  public void addJob(Job job) {
    if (job.isSmall()) {
      return;
    }
    Scan scan = new Scan(job);
    for (Scan other : scans.values()) {
      if (scan.group.size() < MAX_GROUP_SIZE
          && other.group.size() < MAX_GROUP_SIZE
          && !other.job.getMaps().getPending().isEmpty()
          && haveCommonFile(scan, other)) {
        scan.group.add(other.job);
        other.group.add(job);
      }
    }
    scans.put(job, scan);
  }

  public void removeJob(Job job) {
    Scan scan = scans.get(job);
    if (scan != null) {
      List.copyOf(scan.group).forEach(other -> getScan(other).group.remove(job));
      scans.remove(job);
    }
  }

  /** Returns whether the job shares its files with another, or has cached maps left from one. */
  boolean isSharing(Job job) {
    Scan scan = scans.get(job);
    return scan != null && (scan.group.size() > 1 || !scan.readingHosts.isEmpty());
  }

  /** Lists a sharing job, and then the others that read its files. */
  List<Job> listGroup(Job job) {
    return List.copyOf(getScan(job).group);
  }

  /** Returns whether the map should wait for the read of another job, or follow it. */
  boolean isReadByOtherJob(Task task) {
    Scan scan = scans.get(task.getJob());
    return scan != null && scan.readingHosts.containsKey(task);
  }

  /** Returns whether the next map of a sharing job has to keep the worker's disk busy. */
  boolean needsDiskRead(Job job, Worker worker, List<Attempt> workerAttempts) {
    Scan own = getScan(job);
    int cachedCount =
        own.group.stream()
            .mapToInt(member -> getScan(member).getCachedMaps(worker.getHost()).size())
            .sum();
    return cachedCount <= MAX_CACHED_MAPS_PER_SLOT * worker.getSlotCount()
        && job.getMaps().getPending().size() > own.readingHosts.size()
        && worker.getSlotCount() > 1
        && workerAttempts.stream().noneMatch(this::isReadingDisk);
  }

  @Nullable Task findCachedMap(Job job, Host host, Predicate<Task> filter) {
    return BoundedScan.findFirst(
        getScan(job).getCachedMaps(host), map -> map.isPending() && filter.test(map) ? map : null);
  }

  void onAttemptStarted(Attempt attempt) {
    Scan scan = scans.get(attempt.getJob());
    if (scan != null && attempt.getStage().isMap()) {
      if (scan.forgetMap(attempt.getTask(), attempt.getWorker().getHost())) {
        scan.cachedAttempts.add(attempt);
      } else {
        announceRead(attempt, false);
      }
    }
  }

  void onMapFinished(Attempt attempt) {
    Scan scan = scans.get(attempt.getJob());
    if (scan != null && !scan.cachedAttempts.remove(attempt)) {
      announceRead(attempt, true);
    }
  }

  private void announceRead(Attempt attempt, boolean isComplete) {
    Host host = attempt.getWorker().getHost();
    List<Job> group = getScan(attempt.getJob()).group;
    for (Job job : group.subList(1, group.size())) {
      Scan other = getScan(job);
      for (InputRange range :
          attempt
              .getJob()
              .getLedger()
              .getPlan()
              .getSplits(attempt.getTask().getIndex())
              .getRangesList()) {
        for (Task map : other.listPendingMaps(range)) {
          other.forgetMap(map, host);
          other.readingHosts.put(map, host);
          if (isComplete) {
            other.getCachedMaps(host).addFirst(map);
          }
        }
      }
    }
  }

  private boolean isReadingDisk(Attempt attempt) {
    Scan scan = scans.get(attempt.getJob());
    return attempt.isRunning()
        && attempt.getStage().isMap()
        && (scan == null || !scan.cachedAttempts.contains(attempt));
  }

  private static boolean haveCommonFile(Scan first, Scan second) {
    Set<String> firstFiles = first.getMapsByFile().keySet();
    Set<String> secondFiles = second.getMapsByFile().keySet();
    return firstFiles.size() < secondFiles.size()
        ? firstFiles.stream().anyMatch(secondFiles::contains)
        : secondFiles.stream().anyMatch(firstFiles::contains);
  }

  private Scan getScan(Job job) {
    return requireNonNull(scans.get(job));
  }
}
