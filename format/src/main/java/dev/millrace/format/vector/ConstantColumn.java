package dev.millrace.format.vector;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.format.encoding.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A column that a file does not store: a partition's value, a default, or null. */
public class ConstantColumn extends TextColumn {
  private @Nullable Text value;
  private @Nullable TextDictionary dictionary;
  private final Presence presence;

  protected ConstantColumn(String name, @Nullable Text value, Presence presence) {
    super(name);
    this.presence = presence;
    this.value = value;
  }

  @Override
  public Presence getPresence() {
    return presence;
  }

  @Override
  protected boolean isLocalized(int row) {
    return false;
  }

  @Override
  public boolean isNull(int row) {
    return value == null;
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    if (value == null) {
      return false;
    }
    try {
      switch (kind) {
        case TEXT -> Arrays.fill(vector.buffer, 0, rowCount, moveToDictionary());
        case INT -> Arrays.fill(vector.buffer, 0, rowCount, getInt(0));
        case LONG -> Arrays.fill(vector.buffer, 0, rowCount, getLong(0));
        case DATE -> Arrays.fill(vector.buffer, 0, rowCount, getDate(0).toEpochDay());
        default -> {
          return false;
        }
      }
    } catch (RuntimeException _) {
      return false; // The getter throws it for each row.
    }
    vector.words = vector.buffer;
    vector.nulls = null;
    vector.dictionary = dictionary;
    return true;
  }

  /** Returns the value's range, which makes it a part of a key's words. */
  private long moveToDictionary() {
    int length = getText(0).getByteCount();
    if (dictionary == null) {
      dictionary =
          new TextDictionary(getText(0).toByteArray(), new long[] {ByteRange.of(0, length)});
      value = TextAccess.wrapBytes(dictionary.bytes, 0, length);
    }
    return ByteRange.of(0, length);
  }

  @Override
  public Text getText(int row) {
    if (value == null) {
      throw createNullError();
    }
    return value;
  }
}
