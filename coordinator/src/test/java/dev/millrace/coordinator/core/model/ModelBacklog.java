package dev.millrace.coordinator.core.model;

import java.util.ArrayList;
import java.util.List;

/**
 * Rollups over the same logs that arrive within 30 s at a {@link DiskBoundCluster}, whose page
 * caches hold a quarter of the logs. Every other one needs three times the CPU time.
 */
public final class ModelBacklog {
  private static final long ARRIVAL_MILLIS = 30_000;

  public final DiskBoundCluster model;
  public final List<ModelJob> jobs = new ArrayList<>();
  private final long startMillis;

  public ModelBacklog(int seed, int jobCount, int priorityCount, int userCount) {
    model = new DiskBoundCluster(seed);
    ModelCluster cluster = model.cluster;
    startMillis = cluster.getNowMillis();
    for (int index = 0; index < jobCount; index++) {
      ModelJob job = createRollup("job-" + index, index / 2 % priorityCount);
      job.mapCpuMillis /= index % 2 == 0 ? 1 : 3;
      job.request.setUser("user-" + index % userCount);
      jobs.add(job);
      cluster.scheduleAction(
          model.drawMillis(ARRIVAL_MILLIS) + 1,
          () -> cluster.postRequest(cluster.buildSubmission(job)));
    }
    cluster.cachedBlockCount = jobs.getFirst().mapCount / 4 / cluster.workers.size();
  }

  public ModelJob createRollup(String id, int priority) {
    ModelJob job = model.createRollup(id, 1);
    job.inputName = "logs";
    job.request.setPriority(priority);
    return job;
  }

  /** Returns the time from the start to the last commit. */
  public long awaitCommits() {
    model.cluster.runUntil(() -> model.cluster.getNowMillis() > startMillis + ARRIVAL_MILLIS + 100);
    jobs.forEach(model.cluster::awaitCommit);
    return model.cluster.getNowMillis() - startMillis;
  }

  /** Returns how many times the disks have read the logs. */
  public double countScans() {
    ModelJob job = jobs.getFirst();
    return model.getDiskReadBytes() / (double) (job.mapCount * job.splitBytes);
  }
}
