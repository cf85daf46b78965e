package dev.millrace.engine.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.engine.input.LineCursor;
import dev.millrace.engine.pipe.ByteBlock;
import dev.millrace.engine.pipe.PipeProtocol;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.storage.StoragePath;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Encodes one task's input as frames. */
final class FrameWriter {
  private final ByteBlock partLengths = new ByteBlock();
  private final ByteBlock parts = new ByteBlock();
  private final ByteBlock key = new ByteBlock();
  private boolean parametersSent;
  private boolean keyHasValues;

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
        writeChunk(chunk, block);
        context.addInputRecords(countRecords(chunk));
        input.recycle(chunk);
      }
    };
  }

  PipeProtocol.Producer produceGroups(SortedRecords input, Consumer<SortedRecords> keyListener) {
    return block -> {
      writeParametersOnce(block);
      while (!block.isFull() && (keyHasValues || advanceKey(input, keyListener))) {
        writeValues(input, block);
      }
    };
  }

  private void writeParametersOnce(ByteBlock block) {
    if (!parametersSent) {
      parametersSent = true;
      writeFrame(FrameType.PARAMETERS, block);
    }
  }

  private void writeChunk(InputChunk chunk, ByteBlock block) {
    byte[] header = Objects.requireNonNullElse(chunk.header(), new byte[0]);
    addPart(chunk.path());
    addPart(StoragePath.parse(chunk.path()).path());
    addPart(header, 0, header.length);
    addPart(Long.toString(chunk.fileOffset()));
    addPart(chunk.bytes(), chunk.start(), chunk.end() - chunk.start());
    writeFrame(FrameType.LINES, block);
  }

  private static int countRecords(InputChunk chunk) {
    int recordCount = 0;
    for (var lines = new LineCursor(chunk); lines.advance(); ) {
      recordCount++;
    }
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
  private void writeValues(SortedRecords input, ByteBlock block) {
    addPart(key.getBytes(), 0, key.getLength());
    do {
      keyHasValues = input.nextValue();
      if (keyHasValues) {
        addPart(input.getValueBytes(), input.getValueOffset(), input.getValueLength());
      }
    } while (keyHasValues && !parts.isFull());
    writeFrame(FrameType.VALUES, block);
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
