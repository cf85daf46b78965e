package dev.millrace.engine.format.parquet;

/** Booleans. */
final class BooleanColumn extends ValueColumn {
  BooleanColumn(String name, LeafReader reader) {
    super(name, reader);
  }

  @Override
  Object readValue(int row) {
    return getBoolean(row);
  }

  @Override
  public boolean getBoolean(int row) {
    return readBits(row) != 0;
  }
}
