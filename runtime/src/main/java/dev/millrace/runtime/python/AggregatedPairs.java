package dev.millrace.runtime.python;

import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.encoding.Lanes;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.aggregate.ValueAggregator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes the pairs of a job that has {@code AGGREGATES} for the engine's fold, and its totals. */
final class AggregatedPairs {
  final Aggregates aggregates;
  final int keyColumnCount;
  private final PairColumn[] columns;
  private final ValueAggregator aggregator;
  private final Decoder decoder = new Decoder();
  private final RecordBatch scratch = new RecordBatch(1, 0);

  /** The engine does not terminate the last column of a value, if that has bytes. */
  private final boolean hasTrailer;

  /** Takes the lines of {@link PairColumn}, those of the key first; none without aggregates. */
  AggregatedPairs(List<String> lines) {
    columns = lines.stream().map(PairColumn::new).toArray(PairColumn[]::new);
    keyColumnCount = (int) Arrays.stream(columns).filter(PairColumn::isKey).count();
    List<Aggregates.Column> folds = new ArrayList<>();
    Arrays.stream(columns).forEach(column -> folds.addAll(column.listAggregates()));
    hasTrailer = !folds.isEmpty() && folds.getLast().type() == Aggregates.ColumnType.BYTES;
    if (hasTrailer) {
      folds.add(new Aggregates.Column(Aggregates.Operator.MAX, Aggregates.ColumnType.LONG));
    }
    aggregates = new Aggregates(folds);
    aggregator = new ValueAggregator(aggregates);
  }

  /** Returns the output columns of a job without {@code reduce}. */
  List<String> listDeclarations(boolean hasLongTotals) {
    return Arrays.stream(columns)
        .map(
            column ->
                column.isKey() || hasLongTotals
                    ? column.declaration
                    : column.declaration.replaceFirst("^LONG", "DECIMAL"))
        .toList();
  }

  /** Adds the rows of a {@link FrameType#PAIRS} frame to {@code batch}, which it flushes. */
  void writePairs(byte[] bytes, int[] partStarts, RecordBatch batch, RecordSink sink) {
    int rowCount = ByteArrays.getInt(bytes, partStarts[0]);
    var vectors = new ColumnVector[columns.length];
    Arrays.setAll(
        vectors,
        index ->
            new ColumnVector(bytes, partStarts, 1 + ColumnVector.PART_COUNT * index, rowCount));
    int laneCount = sink.getLaneCount();
    for (int row = 0; row < rowCount; row++) {
      writePair(vectors, row, batch, laneCount);
      if (batch.isFull()) {
        batch.flushTo(sink);
      }
    }
  }

  /** Folds the values of the current key. Returns its columns, and then the totals. */
  List<@Nullable Object> foldGroup(SortedRecords input) {
    List<@Nullable Object> row =
        readKey(input.getKeyBytes(), input.getKeyOffset(), input.getKeyLength());
    while (input.nextValue()) {
      aggregator.addValue(input.getValueBytes(), input.getValueOffset(), input.getValueLength());
    }
    int length = aggregator.finishTotal();
    decoder.reset(aggregator.getValueBytes(), 0, length);
    for (int index = keyColumnCount; index < columns.length; index++) {
      row.add(columns[index].readTotal(decoder));
    }
    return row;
  }

  String describeKey(byte[] key) {
    return readKey(Arrays.copyOf(key, key.length + Long.BYTES), 0, key.length).stream()
        .map(item -> item instanceof byte[] bytes ? Arrays.toString(bytes) : String.valueOf(item))
        .collect(Collectors.joining("\t"));
  }

  private List<@Nullable Object> readKey(byte[] bytes, int offset, int length) {
    List<@Nullable Object> row = new ArrayList<>(columns.length);
    var key = new Decoder().reset(bytes, offset, length);
    for (int index = 0; index < keyColumnCount; index++) {
      row.add(columns[index].readOrdered(key));
    }
    return row;
  }

  private void writePair(ColumnVector[] vectors, int row, RecordBatch batch, int laneCount) {
    int keyEnd = batch.getByteCount();
    for (int index = 0; index < keyColumnCount; index++) {
      keyEnd = columns[index].writeOrdered(vectors[index], row, batch, keyEnd);
    }
    long[] lanes = batch.reserveLanes();
    int lane = laneCount == 0 ? Lanes.DOES_NOT_FIT : batch.getRecordCount() * laneCount;
    for (int index = keyColumnCount; index < columns.length && lane >= 0; index++) {
      lane = columns[index].storeValue(vectors[index], row, lanes, lane);
    }
    int end = keyEnd;
    if (lane == Lanes.DOES_NOT_FIT) {
      batch.markEncodedValue();
      for (int index = keyColumnCount; index < columns.length; index++) {
        end = columns[index].writeValue(vectors[index], row, batch, end, scratch);
      }
      end = hasTrailer ? Encoders.writeVarint(0, batch, end) : end;
    }
    batch.commitRecord(keyEnd, end);
  }
}
