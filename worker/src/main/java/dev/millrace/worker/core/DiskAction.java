package dev.millrace.worker.core;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.worker.disk.JobPaths;
import java.nio.file.Path;

/** A command that may block, or that must be ordered with those that do. */
public sealed interface DiskAction {
  /** Appends a serialized {@code AttemptEnded} to a job's inventory file. */
  record AppendToInventory(JobPaths paths, ByteString entry) implements DiskAction {}

  /** Deletes a file or a directory tree. */
  record Delete(Path path) implements DiskAction {}

  /** Deletes a scratch directory, which most attempts never create. */
  record DeleteScratch(Path directory) implements DiskAction {}

  /** Renames a file atomically. */
  record Rename(Path source, Path target) implements DiskAction {}

  /** Undoes {@link Shuffle#addOutput}. */
  record RemoveOutput(AttemptId attempt) implements DiskAction {}

  /** Undoes {@link Shuffle#registerJob}, and waits for the job's merges to stop. */
  record UnregisterJob(JobKey job) implements DiskAction {}
}
