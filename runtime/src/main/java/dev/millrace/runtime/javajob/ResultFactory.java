package dev.millrace.runtime.javajob;

import dev.millrace.api.KeyValue;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.ResultBlock;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.RecordFactory;
import dev.millrace.format.vector.RowVectors;
import dev.millrace.runtime.codec.Codec;
import org.jspecify.annotations.Nullable;

/** Decodes {@link ResultRows} for the mapper. This is a {@link ClassCopy} template. */
final class ResultFactory extends RecordFactory {
  private final ResultRows rows;
  private final @Nullable Codec keyCodec;
  private final Codec valueCodec;
  private final Decoder decoder;

  ResultFactory(JobCode code, ResultRows rows) {
    this.rows = rows;
    keyCodec = rows.keyType == null ? null : code.stageCode.getCodec(rows.keyType, Encoding.KEY);
    valueCodec = code.stageCode.getCodec(rows.valueType, Encoding.VALUE);
    decoder = new Decoder(/* createsViews= */ !code.mayRetainViews);
  }

  @Override
  public Object createObject(BatchColumn column, int row, RowVectors vectors) {
    ResultBlock block = rows.block;
    Object value =
        valueCodec.decode(
            decoder.reset(block.bytes(), block.getValueOffset(row), block.getValueLength(row)));
    if (keyCodec == null) {
      return value;
    }
    decoder.reset(block.bytes(), block.getKeyOffset(row), block.getKeyLength(row));
    return new KeyValue<>(keyCodec.decode(decoder), value);
  }
}
