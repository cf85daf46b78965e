package dev.millrace.format.parquet;

import dev.millrace.api.internal.ByteRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A column of another format, described by Parquet's types, and its values in the current batch. A
 * record's children have one value for each of its own. A list has one child, the record of an
 * element or of a key and a value.
 */
public final class ValueVector {
  private static final int INT96_BYTES = 12;
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long JULIAN_EPOCH_DAY = LocalDate.EPOCH.getLong(JulianFields.JULIAN_DAY);

  public final SchemaElement element;
  public final List<ValueVector> children;

  /** As in {@link LeafReader}. For a list, the end of each value's elements. */
  long[] values = new long[ParquetReader.BATCH_ROW_COUNT];

  boolean[] nulls = new boolean[ParquetReader.BATCH_ROW_COUNT];
  boolean hasNulls;
  int count;
  byte[] bytes = new byte[ChunkReader.PADDING_BYTES];
  boolean isNeeded;

  /** The stored type, if no reader understands it. */
  @Nullable String unsupportedType;

  private int byteCount;

  private ValueVector(String name, List<ValueVector> children) {
    element =
        new SchemaElement(name)
            .setRepetition_type(FieldRepetitionType.OPTIONAL)
            .setNum_children(children.size());
    this.children = children;
  }

  public static ValueVector createLeaf(String name, Type type, @Nullable ConvertedType annotation) {
    var leaf = new ValueVector(name, List.of());
    leaf.element.setType(type).setConverted_type(annotation);
    return leaf;
  }

  /** Returns a column that fails a job which reads it. */
  public static ValueVector createUnsupported(String name, String storedType) {
    ValueVector leaf = createLeaf(name, Type.BYTE_ARRAY, null);
    leaf.unsupportedType = storedType;
    return leaf;
  }

  public static ValueVector createRecord(String name, List<ValueVector> fields) {
    return fields.isEmpty()
        ? createUnsupported(name, "record without fields")
        : new ValueVector(name, fields);
  }

  /** Returns a list of one part, or a map of two. */
  public static ValueVector createList(String name, List<ValueVector> parts) {
    var entries = new ValueVector(parts.size() == 1 ? "list" : "key_value", parts);
    entries.element.setRepetition_type(FieldRepetitionType.REPEATED);
    var list = new ValueVector(name, List.of(entries));
    list.element.setConverted_type(parts.size() == 1 ? ConvertedType.LIST : ConvertedType.MAP);
    return list;
  }

  /** Returns whether a job or its predicate reads this column or one below it. */
  public boolean isNeeded() {
    return isNeeded;
  }

  public void addNull() {
    if (element.isSetConverted_type() && !children.isEmpty()) {
      endList();
    } else {
      addBits(0);
      children.stream().filter(ValueVector::isNeeded).forEach(ValueVector::addNull);
    }
    nulls[count - 1] = true;
    hasNulls = true;
  }

  /** Adds an integer, a boolean, the bits of a floating-point number, or any bits for a record. */
  public void addBits(long bits) {
    if (count == values.length) {
      values = Arrays.copyOf(values, 2 * count);
      nulls = Arrays.copyOf(nulls, 2 * count);
    }
    values[count++] = bits;
  }

  /** Adds the list of the entries that have been added since the previous one. */
  public void endList() {
    addBits(children.getFirst().count);
  }

  /** Adds a value of {@code length} bytes, and returns where to put them in {@link #getBytes}. */
  public int reserveBytes(int length) {
    int start = byteCount;
    byteCount = Math.addExact(start, length);
    if (bytes.length - ChunkReader.PADDING_BYTES < byteCount) {
      bytes =
          Arrays.copyOf(bytes, Math.addExact(byteCount, byteCount / 2 + ChunkReader.PADDING_BYTES));
    }
    addBits(ByteRange.of(start, byteCount));
    return start;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public void addBytes(byte[] source, int offset, int length) {
    int start = reserveBytes(length);
    System.arraycopy(source, offset, bytes, start, length);
  }

  /** Adds a value of the type INT96. */
  public void addTimestamp(long epochSecond, int nanos) {
    int start = reserveBytes(INT96_BYTES);
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(start, Math.floorMod(epochSecond, SECONDS_PER_DAY) * 1_000_000_000 + nanos)
        .putInt(
            start + Long.BYTES,
            Math.toIntExact(Math.floorDiv(epochSecond, SECONDS_PER_DAY) + JULIAN_EPOCH_DAY));
  }

  void clear(boolean reusesBytes) {
    if (hasNulls) {
      Arrays.fill(nulls, 0, count, false);
    }
    if (!reusesBytes && byteCount > 0) {
      bytes = new byte[byteCount + byteCount / 8 + ChunkReader.PADDING_BYTES];
    }
    hasNulls = false;
    count = 0;
    byteCount = 0;
  }
}
