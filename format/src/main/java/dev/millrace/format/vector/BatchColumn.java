package dev.millrace.format.vector;

import dev.millrace.api.Text;
import dev.millrace.format.encoding.DataType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one {@link Field} in a {@link RowBatch}, by row index. A subclass may decode the
 * batch in advance or parse a value in its getter.
 *
 * <p>For each row, in ascending order, a program calls {@link #checkRecord} on the batch's column,
 * and then for each child {@link #isNull}, if the field is optional, and the getter of the field's
 * kind. A getter throws {@link IllegalArgumentException}, which makes the row a bad record, if the
 * value is null or does not fit the type exactly.
 *
 * <p>Each field has its own call site in generated code. The JIT inlines the getter there, and
 * removes the object that it returns, as long as one class serves the field in a whole job.
 */
public abstract class BatchColumn {
  /** Whether the rows so far show that the input has the column, even if only with nulls. */
  public enum Presence {
    PRESENT,
    ABSENT,
    /** No row had the record that would hold it. */
    UNKNOWN
  }

  private final String name;
  private final BatchColumn[] children;
  private final TextSpellings spellings = new TextSpellings();

  protected BatchColumn(String name) {
    this(name, List.of());
  }

  /** Creates the column of a record or a list, with one child for each of its field's children. */
  protected BatchColumn(String name, List<? extends BatchColumn> children) {
    this.name = name;
    this.children = children.toArray(new BatchColumn[0]);
  }

  public final String getName() {
    return name;
  }

  /** Returns a child. A record's children share its row indexes. */
  public final BatchColumn getChild(int index) {
    return children[index];
  }

  public final int getChildCount() {
    return children.length;
  }

  public final TextSpellings getSpellings() {
    return spellings;
  }

  public Presence getPresence() {
    return Presence.PRESENT;
  }

  /**
   * Makes a comma the decimal separator of the numbers that this column and its children store as
   * text.
   */
  public void enableDecimalComma() {
    for (BatchColumn child : children) {
      child.enableDecimalComma();
    }
  }

  public abstract boolean isNull(int row);

  /**
   * Assigns the first {@code rowCount} values to {@code vector}, if the getter of {@code kind}
   * would return each that is not null. Otherwise it returns false.
   */
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    return false;
  }

  /** Throws if the record in {@code row} is null or malformed. */
  public void checkRecord(int row) {
    if (isNull(row)) {
      throw createNullError();
    }
  }

  /** Returns the row indexes of a list's elements in its child, as a {@code ByteRange}. */
  public long getElementRange(int row) {
    throw createTypeError(row, "a list");
  }

  public Text getText(int row) {
    throw createTypeError(row, "text");
  }

  public String getString(int row) {
    return getText(row).toString();
  }

  /** Returns an array that the caller owns. */
  public byte[] getBytes(int row) {
    throw createTypeError(row, "bytes");
  }

  public int getInt(int row) {
    long value = getLong(row);
    if ((int) value != value) {
      throw createValueError(value + " is out of the range of int");
    }
    return (int) value;
  }

  public long getLong(int row) {
    throw createTypeError(row, "an integer");
  }

  public float getFloat(int row) {
    throw createTypeError(row, "a float");
  }

  public double getDouble(int row) {
    throw createTypeError(row, "a double");
  }

  public boolean getBoolean(int row) {
    throw createTypeError(row, "a boolean");
  }

  public BigDecimal getDecimal(int row) {
    throw createTypeError(row, "a decimal");
  }

  public Instant getInstant(int row) {
    throw createTypeError(row, "a timestamp");
  }

  public LocalDate getDate(int row) {
    throw createTypeError(row, "a date");
  }

  /**
   * Returns null, or a Text, byte[], Long, BigInteger, Double, Boolean, BigDecimal, Instant,
   * LocalDate, or a List or an ordered Map from String of these.
   */
  public @Nullable Object getObject(int row) {
    throw createTypeError(row, "an object");
  }

  public final IllegalArgumentException createValueError(String problem) {
    return new IllegalArgumentException("column " + name + ": " + problem);
  }

  protected final IllegalArgumentException createNullError() {
    return createValueError("the value is null; declare the component as Optional to admit nulls");
  }

  private IllegalArgumentException createTypeError(int row, String type) {
    return isNull(row) ? createNullError() : createValueError("the value is not " + type);
  }
}
