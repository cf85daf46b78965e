package dev.millrace.runtime.javajob;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.KeyValue;
import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.InputSource;
import dev.millrace.format.record.ResultBlock;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.RecordFactory;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.format.vector.RowVectors;
import dev.millrace.runtime.codec.Codec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Presents each block of an earlier stage's result as rows, and decodes them for the mapper. */
final class ResultRows extends RecordFactory implements RowBatch {
  /** Stands in for the columns, because {@link #createObject} reads the block itself. */
  private static final BatchColumn RECORD_COLUMN =
      new BatchColumn("record") {
        @Override
        public boolean isNull(int row) {
          return false;
        }
      };

  private final String stageName;
  private final @Nullable DataType keyType;
  private final DataType valueType;
  private final @Nullable Codec keyCodec;
  private final Codec valueCodec;
  private final Decoder decoder = new Decoder();
  private ResultBlock block = new ResultBlock(new byte[0], new int[1], 0, 0);

  /** Creates the rows of the stage {@code stageName} as the mapper's input type. */
  ResultRows(StageCode code, boolean isRightSource, String stageName) {
    DataType type = Objects.requireNonNull(code.jobClass.getInputType(isRightSource));
    this.stageName = stageName;
    keyType = type.javaClass() == KeyValue.class ? type.components().getFirst() : null;
    valueType = keyType == null ? type : type.components().getLast();
    keyCodec = keyType == null ? null : code.getCodec(keyType, Encoding.KEY);
    valueCodec = code.getCodec(valueType, Encoding.VALUE);
  }

  /** Advances to the next block, or returns false at the end of the split. */
  boolean readBlock(InputSource input) {
    ResultBlock next = input.readResults();
    if (next != null) {
      block = next;
    }
    return next != null;
  }

  @Override
  public Object createObject(BatchColumn column, int row, RowVectors vectors) {
    Object value =
        valueCodec.decode(
            decoder.reset(block.bytes(), block.getValueOffset(row), block.getValueLength(row)));
    if (keyCodec == null) {
      return value;
    }
    decoder.reset(block.bytes(), block.getKeyOffset(row), block.getKeyLength(row));
    return new KeyValue<>(keyCodec.decode(decoder), value);
  }

  @Override
  public int getRowCount() {
    return block.recordCount();
  }

  @Override
  public BatchColumn getRecordColumn() {
    return RECORD_COLUMN;
  }

  @Override
  public String getUri() {
    return "stage:" + stageName;
  }

  @Override
  public long getOffset(int row) {
    return block.fileOffset();
  }

  @Override
  public byte[] formatRecord(int row) {
    String text =
        new ColumnFormatter(valueType, Encoding.VALUE)
            .describeColumns(block.bytes(), block.getValueOffset(row), block.getValueLength(row));
    if (keyType != null) {
      String key =
          new ColumnFormatter(keyType, Encoding.KEY)
              .describeColumns(block.bytes(), block.getKeyOffset(row), block.getKeyLength(row));
      text = key + "\t" + text;
    }
    return text.getBytes(UTF_8);
  }
}
