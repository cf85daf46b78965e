package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.client.OutputDownload;
import dev.millrace.worker.shuffle.server.JobOutputs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this worker holds for one job. */
final class LocalJob {
  final DefineJob definition;
  final JobPaths paths;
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

  int preparationCount;
  boolean isPrepared;
  boolean isRemoved;

  /** The number of attempts that are queued or in a slot. */
  int activeAttemptCount;

  /** The copies of map outputs that are being downloaded. */
  final Map<AttemptId, OutputDownload> downloads = new HashMap<>();

  /** Includes cancelled downloads that may still write to the job's directory. */
  int downloadThreadCount;

  LocalJob(DefineJob definition, JobPaths paths, ShuffleKeys keys, JobOutputs outputs, int epoch) {
    this.keys = keys;
    locations = new LocationList(definition.getJob(), epoch);
    this.definition = definition;
    this.paths = paths;
    this.outputs = outputs;
  }

  JobKey getKey() {
    return definition.getJob();
  }

  boolean hasMapOutput(AttemptId attempt) {
    return attempt.getKind() == TaskKind.MAP && definition.getReducerCount() > 0;
  }
}
