package dev.millrace.runtime.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.Syntax;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TextLayout;
import dev.millrace.format.text.LineCursor;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.InputSource;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.runtime.pipe.ByteBlock;
import dev.millrace.runtime.pipe.PipeProtocol;
import dev.millrace.storage.StoragePath;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Encodes one task's input as frames. */
final class FrameWriter {
  private final ByteBlock partLengths = new ByteBlock();
  private final ByteBlock parts = new ByteBlock();
  private final ByteBlock key = new ByteBlock();
  private final ByteBlock recordBounds = new ByteBlock();
  private boolean parametersSent;
  private boolean keyHasValues;
  private boolean hasEnded;

  FrameWriter(Map<String, String> parameters) {
    parameters.forEach(
        (name, value) -> {
          addPart(name);
          addPart(value);
        });
  }

  PipeProtocol.Producer produceLines(TaskContext context, InputSource input) {
    return block -> {
      writeParametersOnce(block);
      InputChunk chunk = input.readChunk();
      if (chunk != null) {
        context.addInputRecords(writeChunk(chunk, block));
        input.recycle(chunk);
      }
    };
  }

  PipeProtocol.Producer produceRows(TaskContext context, InputSource input, List<Field> columns) {
    var projection = new Projection(columns, false);
    var encoder = new RowEncoder(columns, context.getBadRecords().getMaxCount() > 0);
    return block -> {
      writeParametersOnce(block);
      RowBatch batch = encoder.getUnfinishedBatch();
      if (batch == null) {
        batch = input.readBatch(projection);
        context.addInputRecords(batch == null ? 0 : batch.getSelectedCount());
      }
      if (batch != null) {
        addPaths(batch.getUri());
        addPart(encoder.encodeBatch(batch));
        writeFrame(FrameType.COLUMNS, block);
      }
    };
  }

  PipeProtocol.Producer produceTables(TableEncoder encoder) {
    return block -> {
      writeParametersOnce(block);
      String uri = encoder.readTable();
      if (uri != null) {
        addPaths(uri);
        encoder.writeParts(this::addPart);
        writeFrame(FrameType.TABLE, block);
      }
    };
  }

  PipeProtocol.Producer produceTotals(SortedRecords input, AggregatedPairs pairs) {
    var pickle = new PickleWriter(/* hasObjects= */ true);
    return produceTuples(
        pickle,
        () -> {
          boolean hasKey = input.nextKey();
          if (hasKey) {
            pickle.writeTuple(pairs.foldGroup(input));
          }
          return hasKey;
        });
  }

  PipeProtocol.Producer produceGroups(SortedRecords input, Consumer<SortedRecords> keyListener) {
    var pickle = new PickleWriter(/* hasObjects= */ false);
    return produceTuples(
        pickle,
        () -> (keyHasValues || advanceKey(input, keyListener)) && writeValues(input, pickle));
  }

  /** Calls {@code tupleWriter} until it returns false, which means that it wrote nothing. */
  private PipeProtocol.Producer produceTuples(PickleWriter pickle, BooleanSupplier tupleWriter) {
    return block -> {
      writeParametersOnce(block);
      pickle.startList(List.of());
      int emptyLength = pickle.getLength();
      while (!hasEnded && !pickle.isFull()) {
        hasEnded = !tupleWriter.getAsBoolean();
      }
      if (pickle.getLength() > emptyLength) {
        addPart(pickle.finishList());
        writeFrame(FrameType.GROUPS, block);
      }
    };
  }

  private void writeParametersOnce(ByteBlock block) {
    if (!parametersSent) {
      parametersSent = true;
      writeFrame(FrameType.PARAMETERS, block);
    }
  }

  /** Returns the chunk's number of records. */
  private int writeChunk(InputChunk chunk, ByteBlock block) {
    int recordCount = 0;
    recordBounds.clear();
    for (var lines = new LineCursor(chunk); lines.advance(); recordCount++) {
      recordBounds.appendInt(lines.getStart() - chunk.start());
      recordBounds.appendInt(lines.getEnd() - chunk.start());
    }
    TextLayout layout = chunk.layout();
    byte[] header = layout.header() == null ? new byte[0] : layout.header().line();
    addPaths(chunk.path());
    addPart(header, 0, header.length);
    addPart(String.valueOf(layout.delimiter()) + layout.csvDelimiter());
    addPart(
        (layout.header() != null && layout.syntax() != Syntax.LINES ? "H" : "")
            + (layout.isCsv() ? "C" : "")
            + (layout.isPadded() ? "P" : "")
            + (layout.allowsAnyCsv() ? "A" : "")
            + (layout.triesEmptyText() ? "E" : "")
            + " "
            + layout.quoting()
            + " "
            + (layout.header() != null && layout.header().isTentative()
                ? layout.header().getLineNumber()
                : 0));
    addPart(Long.toString(chunk.fileOffset()));
    addPart(recordBounds);
    addPart(chunk.bytes(), chunk.start(), chunk.end() - chunk.start());
    writeFrame(FrameType.LINES, block);
    return recordCount;
  }

  private boolean advanceKey(SortedRecords input, Consumer<SortedRecords> keyListener) {
    keyHasValues = input.nextKey();
    if (keyHasValues) {
      keyListener.accept(input);
      key.clear();
      key.appendBytes(
          input.getKeyBytes(), input.getKeyOffset(), input.getKeyOffset() + input.getKeyLength());
    }
    return keyHasValues;
  }

  /** A key with many values takes several frames, so that neither side holds them all. */
  private boolean writeValues(SortedRecords input, PickleWriter pickle) {
    pickle.startCollection();
    pickle.writeBytes(key.getBytes(), 0, key.getLength());
    do {
      keyHasValues = input.nextValue();
      if (keyHasValues) {
        pickle.writeBytes(input.getValueBytes(), input.getValueOffset(), input.getValueLength());
      }
    } while (keyHasValues && !pickle.isFull());
    pickle.finishTuple();
    return true;
  }

  private void addPaths(String uri) {
    addPart(uri);
    addPart(StoragePath.parse(uri).path());
  }

  private void addPart(ByteBlock part) {
    addPart(part.getBytes(), 0, part.getLength());
  }

  private void addPart(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    addPart(bytes, 0, bytes.length);
  }

  private void addPart(byte[] bytes, int offset, int length) {
    partLengths.appendInt(length);
    parts.appendBytes(bytes, offset, offset + length);
  }

  private void writeFrame(byte type, ByteBlock block) {
    block.appendByte(type);
    block.appendInt(partLengths.getLength() / Integer.BYTES);
    block.appendBytes(partLengths.getBytes(), 0, partLengths.getLength());
    block.appendBytes(parts.getBytes(), 0, parts.getLength());
    partLengths.clear();
    parts.clear();
  }
}
