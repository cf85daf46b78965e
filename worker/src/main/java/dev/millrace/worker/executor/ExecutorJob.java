package dev.millrace.worker.executor;

import dev.millrace.format.record.JobSettings;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ExecutorSettings;
import dev.millrace.shuffle.client.LocationTable;
import dev.millrace.shuffle.segment.SegmentEncoding;
import dev.millrace.shuffle.transport.ShuffleKeys;
import dev.millrace.worker.disk.JobPaths;
import java.nio.file.Path;
import java.util.List;

/** What an executor knows of one job. */
final class ExecutorJob {
  final DefineJob definition;
  final JobSettings settings;
  final JobPaths paths;

  /** Equal for jobs that run the same class of the same jar. */
  final Object codeKey;

  final ShuffleKeys keys;
  final BandwidthMonitor bandwidth;
  final SegmentEncoding encoding;
  final LocationTable locations;

  ExecutorJob(DefineJob definition, ExecutorSettings executorSettings, BandwidthMonitor bandwidth) {
    this.bandwidth = bandwidth;
    this.definition = definition;
    settings = new JobSettings(definition.getProgram().getSettingsMap());
    codeKey =
        List.of(
            settings.getJobClassName(),
            definition.getProgram().getArtifactsList().stream()
                .filter(artifact -> artifact.getName().equals(JobSettings.JAR_ARTIFACT_NAME))
                .toList());
    paths = JobPaths.of(Path.of(executorSettings.getDataDirectory()), definition.getJob());
    keys = new ShuffleKeys(definition, executorSettings.getOffLoopback());
    encoding = keys.getEncoding().compressOnlyWhile(bandwidth::isBandwidthScarce);
    locations = new LocationTable(definition.getMapCount());
  }
}
