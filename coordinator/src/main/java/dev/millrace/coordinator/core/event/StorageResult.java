package dev.millrace.coordinator.core.event;

import dev.millrace.protocol.log.JobPlan;
import java.util.List;

/** The outcome of a {@link StorageOperation}. */
public sealed interface StorageResult {
  record Done() implements StorageResult {}

  record Planned(JobPlan plan) implements StorageResult {}

  /** Something that this job did not publish occupies the output path. */
  record OutputExists() implements StorageResult {}

  /** The part files of these tasks are missing or damaged. */
  record FilesLost(List<Integer> taskIndexes) implements StorageResult {}

  /** The directory was renamed to the output, now or earlier. */
  record Published() implements StorageResult {}

  /** The directory was renamed to the tombstone, now or earlier. */
  record Tombstoned() implements StorageResult {}

  /** A transient failure. The operation may or may not have taken effect. */
  record Unavailable(String message) implements StorageResult {}

  /** A failure that repeating cannot fix; {@code message} is shown to the user. */
  record Failed(String message) implements StorageResult {}
}
