package dev.millrace.format.parquet;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Utf8;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.ColumnVector;
import dev.millrace.format.vector.TextColumn;
import dev.millrace.format.vector.TextDictionary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Strings, which are parsed if the field has another type, and plain bytes. */
final class BinaryColumn extends TextColumn {
  private final LeafReader reader;
  private final boolean isString;
  private boolean isTextField;

  BinaryColumn(String name, LeafReader reader, boolean isString) {
    super(name);
    this.reader = reader;
    this.isString = isString;
  }

  boolean isString() {
    return isString;
  }

  void enableSpellingCheck() {
    isTextField = true;
  }

  @Override
  public boolean isNull(int row) {
    return reader.isNull(row);
  }

  @Override
  public Text getText(int row) {
    long range = readRange(row);
    if (!reader.isValidUtf8) {
      checkUtf8(range);
    }
    return TextAccess.wrapBytes(reader.bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    vector.dictionary = reader.textDictionary;
    return kind == DataType.Kind.TEXT && vector.dictionary != null && reader.fillVector(vector);
  }

  @Override
  public byte[] getBytes(int row) {
    long range = readRange(row);
    return Arrays.copyOfRange(reader.bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
  }

  @Override
  public @Nullable Object getObject(int row) {
    if (isNull(row)) {
      return null;
    }
    return isString ? getText(row) : getBytes(row);
  }

  private long readRange(int row) {
    if (reader.isNull(row)) {
      throw createNullError();
    }
    long range = reader.values[row];
    if (isTextField && !isDictionaryObserved()) {
      getSpellings()
          .observeParquetString(reader.bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
    }
    return range;
  }

  /** Returns whether the values come from a dictionary that has no spelling left to record. */
  private boolean isDictionaryObserved() {
    TextDictionary dictionary = reader.textDictionary;
    return dictionary != null && dictionary.isObservedBy(getSpellings());
  }

  private void checkUtf8(long range) {
    try {
      Utf8.checkValid(reader.bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
    } catch (IllegalArgumentException e) {
      throw createValueError(String.valueOf(e.getMessage()));
    }
  }
}
