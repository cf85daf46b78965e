package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobRequest;

/** Estimates the heap that the parsed records of a job retain. */
public final class HeapEstimates {
  /** A parsed {@code StagedFile} with its two names. */
  static final long OUTPUT_FILE_BYTES = 300;

  /** Parsed messages of short strings, relative to their serialized length. */
  private static final long PARSED_SIZE_FACTOR = 3;

  /** Includes the report's list of input files. Measured in journal/job-containment.md. */
  private static final long PLAN_SIZE_FACTOR = 4;

  private HeapEstimates() {}

  /** Leaves out the state of the tasks, whose number has a limit of its own. */
  public static long estimateActiveJobBytes(JobRequest request, JobPlan plan) {
    return PARSED_SIZE_FACTOR * request.getSerializedSize()
        + PLAN_SIZE_FACTOR * plan.getSerializedSize();
  }

  static long estimateEndedJobBytes(JobEnded job) {
    return PARSED_SIZE_FACTOR * job.getSerializedSize();
  }
}
