package dev.millrace.cli.sequential;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.format.reader.SplitInput;
import dev.millrace.format.record.BadRecordSink;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.text.LineCursor;
import dev.millrace.format.vector.InputSource;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.runtime.codec.TableSink;
import dev.millrace.runtime.output.OutputOptions;
import dev.millrace.runtime.sequential.SequentialRunner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a job on the first records of its input and prints the rows. */
final class SampleRun {
  static final BadRecordSink PRINT_BAD_RECORD =
      (path, offset, _, reason) ->
          System.err.println(
              Formats.escapeControlCharacters(
                  "Skipped the record in " + path + " at offset " + offset + ": " + reason));

  private long remainingRecordCount;

  private SampleRun(long recordCount) {
    remainingRecordCount = recordCount;
  }

  /** Prints the rows, or returns them in the result if {@code json} is set. */
  static LocalResult runSample(SequentialJob job, long recordCount, boolean json)
      throws IOException {
    var sample = new SampleRun(recordCount);
    var collectedRows = new ByteArrayOutputStream();
    PrintStream destination =
        json ? new PrintStream(collectedRows, false, UTF_8) : job.standardOutput;
    RowSink output =
        OutputOptions.fromSettings(new JobSettings(job.definition.program().settings()))
            .createPreview((bytes, offset, length, _) -> destination.write(bytes, offset, length));
    int reducerCount = Objects.requireNonNullElse(job.definition.reducerCount(), 1);
    try (SequentialRunner runner = job.createRunner(reducerCount)) {
      for (int index = 0; index < job.splits.size() && sample.remainingRecordCount > 0; index++) {
        try (SplitInput split = job.openSplit(index)) {
          InputSource input = sample.limitInput(split);
          if (reducerCount > 0) {
            runner.mapSplit(index, input, PRINT_BAD_RECORD);
          } else {
            runner.mapSplitToRows(index, input, PRINT_BAD_RECORD, output);
          }
        }
      }
      for (int index = 0; index < reducerCount; index++) {
        runner.reducePartition(index, output);
      }
      if (output instanceof TableSink table) {
        table.finish();
      }
      if (destination.checkError()) {
        throw new CommandException(ExitCode.FAILED, "cannot write the rows to stdout");
      }
      return LocalResult.createFinished(
          job.definition, runner, json ? collectedRows.toString(UTF_8).lines().toList() : null);
    }
  }

  /** Returns the first {@code recordCount} records of {@code split}. */
  static InputSource limitInput(InputSource split, long recordCount) {
    return new SampleRun(recordCount).limitInput(split);
  }

  private InputSource limitInput(InputSource split) {
    return new InputSource() {
      @Override
      public InputTally getTally() {
        return split.getTally();
      }

      @Override
      public @Nullable InputChunk readChunk() {
        return readLimitedChunk(split);
      }

      @Override
      public @Nullable RowBatch readBatch(Projection projection) {
        RowBatch batch = remainingRecordCount > 0 ? split.readBatch(projection) : null;
        if (batch == null) {
          return null;
        }
        int rowCount = (int) Math.min(remainingRecordCount, batch.getSelectedCount());
        remainingRecordCount -= rowCount;
        return new BatchPrefix(batch, rowCount);
      }
    };
  }

  private @Nullable InputChunk readLimitedChunk(InputSource split) {
    InputChunk chunk = remainingRecordCount > 0 ? split.readChunk() : null;
    if (chunk == null) {
      return null;
    }
    // The program counts the skipped lines when it reads the chunk.
    var lines = new LineCursor(chunk.withTally(new InputTally()));
    while (remainingRecordCount > 0 && lines.advance()) {
      remainingRecordCount--;
    }
    return chunk.slice(chunk.start(), lines.getNextStart());
  }
}
