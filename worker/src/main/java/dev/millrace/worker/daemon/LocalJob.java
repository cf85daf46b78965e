package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.storage.identity.OsAccount;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.disk.UserDirectories;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.client.OutputDownload;
import dev.millrace.worker.shuffle.server.JobOutputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this worker holds for one job. */
final class LocalJob {
  final DefineJob definition;
  final JobDisks disks;
  final JobOutputs outputs;
  final ShuffleKeys keys;

  /** Replaced on each registration, and read without the lock to answer peers. */
  volatile LocationList locations;

  /**
   * Each successful attempt's {@code AttemptEnded}, which is far smaller serialized than parsed.
   */
  final Map<AttemptId, ByteString> finishedAttempts = new LinkedHashMap<>();

  /** The thread that is installing the job's files, if any. */
  @Nullable Thread preparation;

  /** The submitter's account, once the job is prepared on a worker that isolates users. */
  @Nullable OsAccount account;

  /** Null until the coordinator has answered; see {@link CredentialRefresher}. */
  @Nullable ByteString storageTokens;

  long nextCredentialRequestNanos = System.nanoTime();

  int preparationCount;
  boolean isPrepared;
  boolean isRemoved;

  /** The number of attempts that are queued or in a slot. */
  int activeAttemptCount;

  /** The copies of map outputs that are being downloaded. */
  final Map<AttemptId, OutputDownload> downloads = new HashMap<>();

  /** Includes cancelled downloads that may still write to the job's directory. */
  int downloadThreadCount;

  LocalJob(DefineJob definition, JobDisks disks, ShuffleKeys keys, JobOutputs outputs, int epoch) {
    this.keys = keys;
    locations = new LocationList(definition.getJob(), epoch);
    this.definition = definition;
    this.disks = disks;
    this.outputs = outputs;
  }

  JobKey getKey() {
    return definition.getJob();
  }

  /**
   * Moves a finished map's file to where its task can no longer replace it. Does not need the lock.
   */
  void takeMapOutput(AttemptId attempt, @Nullable OsAccount writer) throws IOException {
    JobPaths paths = disks.assignPaths(attempt);
    Path file = paths.getMapOutputFile(attempt);
    Files.move(paths.getUnfinishedOutputFile(attempt), file, StandardCopyOption.ATOMIC_MOVE);
    if (writer != null && !UserDirectories.isOwnFile(file, writer)) {
      throw new IOException("it is not a regular file of user " + writer.name());
    }
  }

  boolean hasMapOutput(AttemptId attempt) {
    return attempt.getKind() == TaskKind.MAP && definition.getReducerCount() > 0;
  }
}
