package dev.millrace.runtime.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.InputTally.SkipReason;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowShape;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.codec.TableSink;
import dev.millrace.runtime.output.OutputOptions;
import dev.millrace.runtime.pipe.ByteBlock;
import dev.millrace.runtime.pipe.PipeProtocol;
import dev.millrace.runtime.program.JobParameters;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Decodes the frames that one task's Python process writes. */
final class FrameReader implements PipeProtocol.Consumer {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final TaskContext context;
  private final JobParameters parameters;
  private final RecordSink records;
  private final AggregatedPairs pairs;
  private final RowSink rows;
  private final DeclaredRows declaredRows;
  private final RecordBatch batch;
  private final ByteBlock pending = new ByteBlock();

  /** Part i of the current frame is {@code pending[partStarts[i], partStarts[i + 1])}. */
  private int[] partStarts = {};

  private boolean done;
  private List<String> runtimeVersions = List.of();
  private long blankRowCount;
  private final InputTally headerTally = new InputTally();

  FrameReader(
      TaskContext context, JobParameters parameters, RecordSink records, AggregatedPairs pairs) {
    this(context, parameters, records, pairs, (_, _, _, _) -> {}, List.of());
  }

  FrameReader(
      TaskContext context, JobParameters parameters, RowSink rows, List<String> outputColumns) {
    this(context, parameters, _ -> {}, new AggregatedPairs(List.of()), rows, outputColumns);
  }

  private FrameReader(
      TaskContext context,
      JobParameters parameters,
      RecordSink records,
      AggregatedPairs pairs,
      RowSink rows,
      List<String> outputColumns) {
    this.pairs = pairs;
    this.context = context;
    this.parameters = parameters;
    this.records = records;
    this.rows = rows;
    declaredRows =
        new DeclaredRows(
            outputColumns,
            rows,
            OutputOptions.fromSettings(context.getStage().settings()).format());
    batch = new RecordBatch(context.getPartitionCount(), records.getLaneCount());
  }

  @Override
  public void consumeBytes(byte[] bytes, int length) {
    pending.appendBytes(bytes, 0, length);
    int frameStart = 0;
    while (locateParts(frameStart)) {
      handleFrame(pending.getBytes()[frameStart], partStarts.length - 1);
      frameStart = partStarts[partStarts.length - 1];
    }
    pending.removePrefix(frameStart);
  }

  @Override
  public void finishOutput() {
    if (!done) {
      throw createFailure("The Python job exited before its task was complete");
    }
  }

  /** Adds the blank rows and the headers that {@code map} reported, after the process ended. */
  void addToTally(InputTally tally) {
    tally.addTally(headerTally);
    context.addInputRecords(-blankRowCount);
    LongStream.range(0, blankRowCount).forEach(_ -> tally.addSkippedLine(SkipReason.BLANK_ROW));
  }

  List<String> getRuntimeVersions() {
    return runtimeVersions;
  }

  /** Returns false if the frame at {@code frameStart} has not arrived completely. */
  private boolean locateParts(int frameStart) {
    ByteBuffer buffer =
        ByteBuffer.wrap(pending.getBytes(), frameStart, pending.getLength() - frameStart)
            .order(ByteOrder.LITTLE_ENDIAN);
    if (buffer.remaining() < HEADER_BYTES) {
      return false;
    }
    long partCount = Integer.toUnsignedLong(buffer.position(frameStart + 1).getInt());
    long end = buffer.position() + partCount * Integer.BYTES;
    if (end > buffer.limit()) {
      return false;
    }
    partStarts = new int[(int) partCount + 1];
    partStarts[0] = (int) end;
    for (int index = 1; index < partStarts.length; index++) {
      end += Integer.toUnsignedLong(buffer.getInt());
      partStarts[index] = (int) end;
    }
    return end <= buffer.limit();
  }

  private void handleFrame(byte type, int partCount) {
    byte[] bytes = pending.getBytes();
    switch (type) {
      case FrameType.RECORDS -> {
        checkFrame(partCount % 2 == 0);
        for (int index = 0; index < partCount; index += 2) {
          batch.addRecord(
              bytes,
              partStarts[index],
              getLength(index),
              bytes,
              partStarts[index + 1],
              getLength(index + 1));
          if (batch.isFull()) {
            batch.flushTo(records);
          }
        }
      }
      case FrameType.PAIRS -> {
        try {
          pairs.writePairs(bytes, partStarts, batch, records);
        } catch (IllegalArgumentException e) {
          throw createFailure("Cannot aggregate a pair: " + e.getMessage());
        }
      }
      case FrameType.ROWS -> declaredRows.writeTextRows(bytes, partStarts);
      case FrameType.DECLARED_ROWS -> {
        checkFrame(declaredRows.areWholeRows(partCount));
        declaredRows.writeRows(bytes, partStarts);
      }
      case FrameType.BAD_RECORD -> {
        checkFrame(partCount == 5);
        byte[] line = Arrays.copyOfRange(bytes, partStarts[2], partStarts[3]);
        checkFrame(
            context
                .getBadRecords()
                .trySkipRecord(
                    getText(0), getLong(1), line, getText(3), /* isDeclared= */ getLength(4) > 0));
      }
      case FrameType.PROGRESS -> checkFrame(partCount == 0);
      case FrameType.BLANK_ROW -> context.getBadRecords().requireSecondRun(blankRowCount++);
      case FrameType.CONFIRMED_HEADER -> {
        checkFrame(partCount == 2);
        headerTally.addTentativeHeader(getText(0), getLong(1), true);
      }
      case FrameType.COUNTER -> {
        checkFrame(partCount == 2);
        context.getCounters().addToCounter(getText(0), getLong(1));
      }
      case FrameType.READ_PARAMETERS ->
          IntStream.range(0, partCount).forEach(index -> parameters.readValue(getText(index)));
      case FrameType.ROW_SHAPE -> {
        checkFrame(partCount == 3);
        if (!(rows instanceof TableSink)) { // It compares the columns itself.
          context.addRowShape(new RowShape(Math.toIntExact(getLong(0)), getText(1), getText(2)));
        }
      }
      case FrameType.ERROR -> {
        checkFrame(partCount == 1);
        throw createFailure(getText(0));
      }
      case FrameType.RESOURCE_ERROR -> {
        checkFrame(partCount == 1);
        throw new TaskFailure(TaskFailure.Kind.RESOURCE_ERROR, getText(0));
      }
      case FrameType.DONE -> {
        checkFrame(partCount == 1);
        runtimeVersions = List.of(getText(0).split("\0"));
        batch.flushTo(records);
        done = true;
      }
      default -> checkFrame(false);
    }
  }

  private int getLength(int partIndex) {
    return partStarts[partIndex + 1] - partStarts[partIndex];
  }

  private String getText(int partIndex) {
    return new String(pending.getBytes(), partStarts[partIndex], getLength(partIndex), UTF_8);
  }

  private long getLong(int partIndex) {
    checkFrame(getLength(partIndex) == Long.BYTES);
    return ByteBuffer.wrap(pending.getBytes())
        .order(ByteOrder.LITTLE_ENDIAN)
        .getLong(partStarts[partIndex]);
  }

  private static void checkFrame(boolean isValid) {
    if (!isValid) {
      throw createFailure("The Python process wrote an invalid frame");
    }
  }

  private static TaskFailure createFailure(String message) {
    return new TaskFailure(TaskFailure.Kind.USER_CODE, message);
  }
}
