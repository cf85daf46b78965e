package dev.millrace.cli.sequential;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.format.reader.SplitInput;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RangePartitioner;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.manifest.SplitPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses key ranges by mapping the start of evenly spaced pieces of the input in this process. The
 * pieces depend only on paths and lengths, so a deterministic job always gets the same ranges.
 */
final class KeySampler implements RecordSink {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_PIECE_COUNT = 128;
  private static final long MIN_PIECE_BYTES = 64 << 10;
  private static final int MIN_SAMPLED_RECORDS = 128_000;
  private static final int RECORDS_PER_PARTITION = 100;
  private static final int MAX_SAMPLED_KEYS = 1 << 18;

  /** A prefix of a key is as good a boundary, unless many keys share it. */
  private static final int MAX_KEY_BYTES = 256;

  /** Splits are longer than pieces, so their starts need more records to be representative. */
  private static final int SPLIT_RECORD_FACTOR = 16;

  /** About the most that is read of splits that emit too few records to be aborted. */
  private static final long MAX_WHOLE_SPLIT_BYTES = 1L << 30;

  private final Optional<ToIntFunction<byte[]>> groupLength;
  private List<byte[]> keys = new ArrayList<>();
  private long emittedCount;
  private long stride = 1;

  /** The {@link #emittedCount} at which the map is aborted. */
  private long maxEmittedCount = Long.MAX_VALUE;

  private KeySampler(JobProgram program) {
    groupLength = program.findGroupLengthFunction();
  }

  /**
   * Returns {@code definition} with a reducer count and the ranges of those reducers.
   *
   * @param retryTimeout for how long the sample is repeated while storage is unavailable
   */
  static JobDefinition addKeyRanges(
      JobDefinition definition, Duration taskTimeout, Duration retryTimeout)
      throws IOException, InterruptedException {
    long firstFailureNanos = 0;
    for (int tryCount = 0; ; tryCount++) {
      try {
        return addKeyRanges(definition, taskTimeout);
      } catch (StorageUnavailableException | CommandException e) {
        boolean isOutage =
            e instanceof StorageUnavailableException
                || e.getCause() instanceof StorageUnavailableException
                || (e.getCause() instanceof TaskFailure failure
                    && failure.getKind() == TaskFailure.Kind.STORAGE_UNAVAILABLE);
        long nowNanos = System.nanoTime();
        if (tryCount == 0) {
          firstFailureNanos = nowNanos;
        }
        if (!isOutage
            || Duration.ofNanos(nowNanos - firstFailureNanos).compareTo(retryTimeout) >= 0) {
          throw e;
        }
        if (tryCount == 0) {
          System.err.println(
              "Waiting for storage: "
                  + Formats.escapeControlCharacters(String.valueOf(e.getMessage())));
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static JobDefinition addKeyRanges(JobDefinition definition, Duration taskTimeout)
      throws IOException {
    try (var job = new SequentialJob(definition)) {
      job.setTaskTimeout(taskTimeout);
      int reducerCount = job.getReducerCount();
      if (reducerCount == 0) {
        throw new CommandException(
            ExitCode.USAGE,
            "--total-order needs reducers; to sort a map-only job's rows, pass --reducers N");
      }
      var settings = new JobSettings(definition.program().settings());
      RangePartitioner ranges =
          RangePartitioner.fromSample(sampleKeys(job, settings, reducerCount), reducerCount);
      return definition.withPartitioning(ranges.addToSettings(settings).values(), reducerCount);
    } catch (TaskFailure e) {
      throw new CommandException(
          ExitCode.FAILED, "cannot sample the keys for --total-order: " + e.getMessage(), e);
    }
  }

  private static List<byte[]> sampleKeys(SequentialJob job, JobSettings settings, int reducerCount)
      throws IOException {
    JobProgram program = job.loadProgram();
    var sampler = new KeySampler(program);
    long recordCount = Math.max(MIN_SAMPLED_RECORDS, (long) RECORDS_PER_PARTITION * reducerCount);
    if (program.observesEndOfInput()) {
      sampler.sampleSplits(job, program, SPLIT_RECORD_FACTOR * recordCount);
    } else {
      sampler.samplePieces(job, program, settings, recordCount);
    }
    return sampler.keys;
  }

  /** A mapper that may depend on the bounds of its split gets real splits, and is aborted. */
  private void sampleSplits(SequentialJob job, JobProgram program, long recordCount)
      throws IOException {
    int sampleCount = Math.min(MAX_PIECE_COUNT, job.splits.size());
    long wholeSplitBytes = 0;
    for (int index = 0; index < sampleCount; index++) {
      if (wholeSplitBytes > MAX_WHOLE_SPLIT_BYTES * index / sampleCount) {
        continue;
      }
      int splitIndex = (int) ((long) index * job.splits.size() / sampleCount);
      maxEmittedCount = emittedCount + recordCount / sampleCount;
      try (SplitInput input = job.openSplit(splitIndex)) {
        mapSample(job, program, input);
        wholeSplitBytes += job.splits.get(splitIndex).getLength();
      } catch (TaskFailure e) {
        if (emittedCount < maxEmittedCount) {
          throw e;
        }
      }
    }
  }

  private void samplePieces(
      SequentialJob job, JobProgram program, JobSettings settings, long recordCount)
      throws IOException {
    List<InputSplit> pieces =
        SplitPlanner.planSplits(
            job.manifest.files(),
            Math.max(MIN_PIECE_BYTES, job.manifest.getTotalBytes() / MAX_PIECE_COUNT));
    int pieceCount = Math.min(MAX_PIECE_COUNT, pieces.size());
    for (int index = 0; index < pieceCount; index++) {
      InputSplit piece = pieces.get((int) ((long) index * pieces.size() / pieceCount));
      try (var input = new SplitInput(job.storage, piece, settings)) {
        mapSample(job, program, SampleRun.limitInput(input, recordCount / pieceCount));
      }
    }
  }

  private void mapSample(SequentialJob job, JobProgram program, InputSource input)
      throws IOException {
    Path directory = Files.createTempDirectory(job.getScratchDirectory(), "sample-");
    // The job itself counts, saves or reports bad records.
    var context =
        new TaskContext(0, job.getReducerCount(), directory, Long.MAX_VALUE, (_, _, _, _) -> {});
    context.setStage(
        new StageSettings(new JobSettings(job.definition.program().settings())), job.storage);
    program.map(context, input, this);
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    if (batch.hasExplicitPartitions() && groupLength.isEmpty()) {
      throw new TaskFailure(TaskFailure.Kind.INVALID_JOB, "the job has a partitioner of its own");
    }
    for (int index = 0; index < batch.getRecordCount(); index++) {
      if (emittedCount++ % stride == 0) {
        addKey(batch.copyKey(index));
      }
      if (emittedCount >= maxEmittedCount) {
        throw new TaskFailure(TaskFailure.Kind.CANCELLED, "the sample of the split is complete");
      }
    }
  }

  /** Keeps only the group's prefix of a key, so that no boundary divides a group. */
  private void addKey(byte[] key) {
    int length = groupLength.map(function -> function.applyAsInt(key)).orElse(key.length);
    keys.add(Arrays.copyOf(key, Math.min(length, MAX_KEY_BYTES)));
    if (keys.size() == MAX_SAMPLED_KEYS) {
      keys =
          IntStream.range(0, keys.size() / 2)
              .mapToObj(index -> keys.get(2 * index))
              .collect(Collectors.toCollection(ArrayList::new));
      stride *= 2;
    }
  }
}
