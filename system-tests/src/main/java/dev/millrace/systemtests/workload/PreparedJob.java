package dev.millrace.systemtests.workload;

import dev.millrace.systemtests.history.OutputSnapshot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A template whose input exists and whose sequential run is done.
 *
 * @param arguments those of {@code millrace run}, except the output and the cluster
 * @param expectedOutput null if the job fails deterministically
 */
public record PreparedJob(
    JobTemplate template,
    List<String> arguments,
    @Nullable OutputSnapshot expectedOutput,
    Map<String, Long> expectedCounters) {}
