package dev.millrace.format.parquet;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.ColumnVector;
import dev.millrace.format.vector.TextSpellings;

/** Booleans. */
final class BooleanColumn extends ValueColumn {
  BooleanColumn(String name, LeafReader reader) {
    super(name, reader);
  }

  @Override
  void observeText() {
    getSpellings().observeStoredValue(TextSpellings.BOOLEAN);
  }

  @Override
  Object readValue(int row) {
    return getBoolean(row);
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    return kind == DataType.Kind.BOOLEAN
        && reader.fitsBits(rowCount, 1, false)
        && reader.fillVector(vector);
  }

  @Override
  public boolean getBoolean(int row) {
    return readBits(row) != 0;
  }
}
