package dev.millrace.cli.submit;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.support.ByteSizeConverter;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.DeadlineConverter;
import dev.millrace.cli.support.DurationConverter;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.OptionChecks;
import dev.millrace.cli.support.OutputPaths;
import dev.millrace.coordinator.http.api.ApiLimits;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.protocol.security.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that identify a job and control how it is scheduled. None affects its output. */
public final class SchedulingOptions {
  private static final int MAX_ID_PREFIX_LENGTH = 32;

  enum Toggle {
    ON,
    OFF
  }

  @Option(
      names = "--job-id",
      paramLabel = "ID",
      description =
          "A repeated ID reattaches to its job, or runs it again if it failed or its output is gone. Default: a generated ID.")
  private @Nullable String jobId;

  @Option(names = "--name", paramLabel = "NAME", description = "The name in job lists.")
  private @Nullable String name;

  @Option(
      names = "--priority",
      paramLabel = "P",
      description = "0 to 9; higher preempts lower. Default: 4.")
  private @Nullable Integer priority;

  @Option(names = "--queue", paramLabel = "NAME", description = "Default: the token's first queue.")
  private @Nullable String queue;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = DeadlineConverter.class,
      description =
          "06:00, 90m or an ISO time. A job that may end later is at risk, and goes first in its priority.")
  private @Nullable Instant deadline;

  @Option(
      names = "--max-attempts",
      paramLabel = "N",
      description = "Failures of one task that fail the job. Default: 4.")
  private @Nullable Integer maxAttempts;

  @Option(
      names = "--task-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The time without progress that fails an attempt. Default: 10m.")
  private @Nullable Duration taskTimeout;

  @Option(
      names = "--backups",
      paramLabel = "on|off",
      description = "Start backup attempts for stragglers. Default: on.")
  private Toggle backups = Toggle.ON;

  @Option(
      names = "--verify",
      paramLabel = "sample|all|off",
      description =
          "Run a few tasks, or all, twice, and fail if their results differ. Default: sample.")
  private JobSubmission.Verify verify = JobSubmission.Verify.SAMPLE;

  @Option(
      names = "--task-memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "The heap of each task, which takes as many slots as that needs. Default: one slot's.")
  private @Nullable Long taskMemoryBytes;

  public static SchedulingOptions createDefault() {
    return new SchedulingOptions();
  }

  Duration getTaskTimeout() {
    validateOptions();
    return requireNonNullElse(
        taskTimeout, Duration.ofMillis(ApiLimits.DEFAULT_TASK_TIMEOUT_MILLIS));
  }

  void validateOptions() {
    OptionChecks.requireRange("--priority", priority, 0, ApiLimits.MAX_PRIORITY);
    OptionChecks.requireAtLeast("--max-attempts", maxAttempts, 1);
    if (taskMemoryBytes != null && taskMemoryBytes < ApiLimits.MIN_TASK_MEMORY_BYTES) {
      throw new CommandException(
          ExitCode.USAGE,
          "--task-memory must be at least " + (ApiLimits.MIN_TASK_MEMORY_BYTES >> 20) + "m");
    }
    if (taskTimeout != null && taskTimeout.isZero()) {
      throw new CommandException(ExitCode.USAGE, "--task-timeout must be longer than 0");
    }
  }

  /** Returns {@code --job-id}, or else a new ID such as {@code billing-rollup-3f9a1c0e52}. */
  String resolveJobId(JobDefinition job) {
    if (jobId != null) {
      return jobId;
    }
    String words =
        getName(job)
            .replaceAll("(?<=[a-z])(?=[A-Z])", "-")
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^a-z0-9]+", "-");
    String prefix =
        words.substring(0, Math.min(words.length(), MAX_ID_PREFIX_LENGTH)).replaceAll("^-|-$", "");
    return (prefix.isEmpty() ? "job" : prefix)
        + "-"
        + HexFormat.of().formatHex(Secrets.generateSecret(), 0, 5);
  }

  JobSubmission createSubmission(String id, JobDefinition job, JobSubmission.Program program)
      throws IOException {
    return new JobSubmission(
        id,
        getName(job),
        program,
        job.inputUris(),
        job.outputUri(),
        job.reducerCount(),
        job.splitBytes(),
        priority,
        maxAttempts,
        backups == Toggle.ON,
        deadline == null ? null : deadline.toEpochMilli(),
        job.maxBadRecords(),
        taskTimeout == null ? null : taskTimeout.toMillis(),
        UUID.randomUUID().toString(),
        job.overwrite(),
        job.allowEmptyInput(),
        verify,
        taskMemoryBytes,
        OutputPaths.readUmask(),
        queue);
  }

  private String getName(JobDefinition job) {
    return requireNonNullElse(name, job.program().name());
  }

  boolean hasTopPriority() {
    return priority != null && priority == ApiLimits.MAX_PRIORITY;
  }
}
