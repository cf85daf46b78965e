package dev.millrace.runtime.javajob;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.KeyValue;
import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.ResultBlock;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.InputSource;
import dev.millrace.format.vector.RowBatch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Presents each block of an earlier stage's result as rows. */
final class ResultRows implements RowBatch {
  /** Stands in for the columns, because {@link ResultFactory} reads the block itself. */
  private static final BatchColumn RECORD_COLUMN =
      new BatchColumn("record") {
        @Override
        public boolean isNull(int row) {
          return false;
        }
      };

  private final String stageName;
  final @Nullable DataType keyType;
  final DataType valueType;
  ResultBlock block = new ResultBlock(new byte[0], new int[1], 0, 0);

  /** Creates the rows of the stage {@code stageName} as the mapper's input type. */
  ResultRows(StageCode code, boolean isRightSource, String stageName) {
    DataType type = Objects.requireNonNull(code.jobClass.getInputType(isRightSource));
    this.stageName = stageName;
    keyType = type.javaClass() == KeyValue.class ? type.components().getFirst() : null;
    valueType = keyType == null ? type : type.components().getLast();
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
