package dev.millrace.coordinator.core.status;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.protocol.log.StepTimes;
import java.util.ArrayList;
import java.util.List;

/** Measures how far shared scans and locality move each job's maps from an equal share. */
record ShareWeights(TimeRecorder times) {
  /** A task counts only at its end, so the first waves of a job are assumed to be fair. */
  private static final int ASSUMED_WAVE_COUNT = 2;

  private static final class Usage {
    private long sampledTaskMillis = -1;
    private int sampleCount;
    private double ownMillis;
    private double peerMillis;
  }

  private static final Attachable.Key<Usage> USAGE = new Attachable.Key<>(Usage::new);

  /** Compares the map time that {@code peers}, which have equal claims, got since the last call. */
  void samplePeers(List<Job> peers) {
    List<Usage> contenders = new ArrayList<>();
    double totalMillis = 0;
    for (Job job : peers) {
      Usage usage = job.getAttachment(USAGE);
      long taskMillis = TimeRecorder.sumTaskMillis(times.getTimes(job).getMaps());
      if (usage.sampledTaskMillis >= 0 && !job.getMaps().getPending().isEmpty()) {
        contenders.add(usage);
        usage.ownMillis += (double) (taskMillis - usage.sampledTaskMillis);
        totalMillis += (double) (taskMillis - usage.sampledTaskMillis);
      }
      usage.sampledTaskMillis = taskMillis;
    }
    for (Usage usage : contenders) {
      // Older samples fade in proportion to the job's age.
      usage.sampleCount++;
      double decay = Math.pow(usage.sampleCount / (usage.sampleCount + 1.0), 2);
      usage.ownMillis *= decay;
      usage.peerMillis = decay * (usage.peerMillis + totalMillis / contenders.size());
    }
  }

  /** Returns the job's share so far, relative to an equal one. */
  double computeWeight(Job job, StepTimes maps) {
    Usage usage = job.getAttachment(USAGE);
    double assumedMillis =
        (double) maps.getLongestTaskMillis()
            * ASSUMED_WAVE_COUNT
            * Math.max(1, job.getHeldSlotCount());
    return assumedMillis == 0
        ? 1
        : (usage.ownMillis + assumedMillis) / (usage.peerMillis + assumedMillis);
  }
}
