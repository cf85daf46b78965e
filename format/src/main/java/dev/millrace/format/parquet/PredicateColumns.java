package dev.millrace.format.parquet;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.format.filter.ColumnType;
import dev.millrace.format.filter.ColumnType.Kind;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.TextColumn;
import java.math.BigDecimal;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Presents a leaf to a predicate. */
final class PredicateColumns {
  private PredicateColumns() {}

  /** Strings are compared as bytes, like their statistics, whether or not they are valid UTF-8. */
  static BatchColumn createStrings(String name, LeafReader reader) {
    return new TextColumn(name) {
      @Override
      public boolean isNull(int row) {
        return reader.isNull(row);
      }

      @Override
      public Text getText(int row) {
        long range = reader.values[row];
        return TextAccess.wrapBytes(
            reader.bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
      }
    };
  }

  static ColumnType describeColumn(BatchColumn column, LeafReader reader) {
    SchemaElement element = reader.leaf.element;
    boolean isInteger = element.getType() == Type.INT32 || element.getType() == Type.INT64;
    return switch (column) {
      case IntegerColumn _ ->
          describeIntegers(Kind.NUMBER, isUnsigned(reader.leaf) ? null : BigDecimal.ONE, reader);
      case DecimalColumn _ -> {
        int scale =
            element.isSetLogicalType() && element.getLogicalType().isSetDECIMAL()
                ? element.getLogicalType().getDECIMAL().getScale()
                : element.getScale();
        yield describeIntegers(
            Kind.NUMBER, isInteger ? BigDecimal.valueOf(1, scale) : null, reader);
      }
      case TemporalColumn temporal ->
          describeIntegers(Kind.TIMESTAMP, temporal.findUnitSeconds(), reader);
      case FloatingPointColumn floats ->
          ColumnType.of(floats.isDouble() ? Kind.DOUBLE : Kind.FLOAT);
      case BooleanColumn _ -> ColumnType.of(Kind.BOOLEAN);
      case FormattedColumn _ -> ColumnType.of(isInteger ? Kind.TIME : Kind.UUID);
      default -> ColumnType.of(Kind.STRING);
    };
  }

  static boolean isUnsigned(SchemaNode leaf) {
    return leaf.getAnnotation().equals("INTEGER")
        ? !leaf.element.getLogicalType().getINTEGER().isIsSigned()
        : leaf.getAnnotation().startsWith("UINT_");
  }

  private static ColumnType describeIntegers(
      Kind kind, @Nullable BigDecimal unit, LeafReader reader) {
    return new ColumnType(
        kind,
        unit == null ? null : new ColumnType.Units(unit, () -> reader.values, reader::hasNulls));
  }
}
