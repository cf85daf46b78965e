package dev.millrace.format.parquet;

import dev.millrace.format.encoding.DataType.Kind;
import dev.millrace.format.parquet.TemporalColumn.Unit;
import dev.millrace.format.vector.BatchColumn;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Selects a leaf's column from its physical type and its logical or, in older files, converted
 * type.
 */
final class LeafColumns {
  private static final Set<Kind> NUMBER_KINDS =
      Set.of(Kind.INT, Kind.LONG, Kind.FLOAT, Kind.DOUBLE, Kind.DECIMAL);

  private LeafColumns() {}

  static BatchColumn createColumn(String name, LeafReader reader) {
    SchemaElement element = reader.leaf.element;
    LogicalType logical = Objects.requireNonNullElseGet(element.getLogicalType(), LogicalType::new);
    ConvertedType converted = element.getConverted_type();
    if (logical.isSetDECIMAL() || converted == ConvertedType.DECIMAL) {
      return new DecimalColumn(
          name,
          reader,
          logical.isSetDECIMAL() ? logical.getDECIMAL().getScale() : element.getScale());
    }
    return switch (element.getType()) {
      case BOOLEAN -> new BooleanColumn(name, reader);
      case FLOAT, DOUBLE -> new FloatingPointColumn(name, reader);
      case INT96 -> new TemporalColumn(name, reader, Unit.INT96);
      case INT32, INT64 -> createFromInteger(name, reader, logical, converted);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        if (logical.isSetFLOAT16()) {
          yield new FloatingPointColumn(name, reader);
        }
        if (logical.isSetUUID()) {
          yield FormattedColumn.ofUuids(name, reader);
        }
        boolean isString =
            logical.isSetSTRING()
                || logical.isSetENUM()
                || logical.isSetJSON()
                || converted == ConvertedType.UTF8
                || converted == ConvertedType.ENUM
                || converted == ConvertedType.JSON;
        yield new BinaryColumn(name, reader, isString);
      }
    };
  }

  /** Returns whether some of {@code column}'s values can be read as {@code kind}. */
  static boolean supportsKind(BatchColumn column, Kind kind) {
    return kind == Kind.TEXT
        || kind == Kind.ANY
        || switch (column) {
          case BinaryColumn _ -> kind != Kind.RECORD && kind != Kind.LIST;
          case IntegerColumn _ -> NUMBER_KINDS.contains(kind) || kind == Kind.BOOLEAN;
          case DecimalColumn _, FloatingPointColumn _ -> NUMBER_KINDS.contains(kind);
          case TemporalColumn _ -> kind == Kind.INSTANT || kind == Kind.DATE;
          case BooleanColumn _ -> kind == Kind.BOOLEAN;
          default -> false;
        };
  }

  /**
   * Returns whether a leaf's annotation is known and valid for its physical type. Binary values
   * with another annotation, such as INTERVAL or GEOMETRY, can still be read as bytes.
   */
  static boolean isAnnotationSupported(SchemaNode leaf, Kind kind) {
    Type type = leaf.element.getType();
    boolean isInteger = type == Type.INT32 || type == Type.INT64;
    boolean isFixed = type == Type.FIXED_LEN_BYTE_ARRAY;
    boolean isBinary = isFixed || type == Type.BYTE_ARRAY;
    return switch (leaf.getAnnotation()) {
      case "", "UNKNOWN" -> true;
      case "STRING", "UTF8", "ENUM", "JSON" -> isBinary;
      case "DECIMAL" -> isInteger || isBinary;
      case "DATE" -> type == Type.INT32;
      case "TIMESTAMP", "TIMESTAMP_MILLIS", "TIMESTAMP_MICROS" ->
          type == Type.INT64 || type == Type.INT96;
      case "UUID" -> isFixed && leaf.element.getType_length() == 16;
      case "FLOAT16" -> isFixed && leaf.element.getType_length() == 2;
      case String name when name.matches("INTEGER|U?INT_.*|TIME.*") -> isInteger;
      default -> isBinary && kind == Kind.BYTES;
    };
  }

  private static BatchColumn createFromInteger(
      String name, LeafReader reader, LogicalType logical, @Nullable ConvertedType converted) {
    if (logical.isSetTIMESTAMP()) {
      return new TemporalColumn(name, reader, toUnit(logical.getTIMESTAMP().getUnit()));
    }
    if (logical.isSetTIME()) {
      Unit unit = toUnit(logical.getTIME().getUnit());
      return FormattedColumn.ofTimes(
          name, reader, unit == Unit.MILLIS ? 1_000_000 : unit == Unit.MICROS ? 1_000 : 1);
    }
    if (logical.isSetINTEGER()) {
      return new IntegerColumn(name, reader, !logical.getINTEGER().isIsSigned());
    }
    return switch (logical.isSetDATE() ? ConvertedType.DATE : converted) {
      case DATE -> new TemporalColumn(name, reader, Unit.DAYS);
      case TIMESTAMP_MILLIS -> new TemporalColumn(name, reader, Unit.MILLIS);
      case TIMESTAMP_MICROS -> new TemporalColumn(name, reader, Unit.MICROS);
      case TIME_MILLIS -> FormattedColumn.ofTimes(name, reader, 1_000_000);
      case TIME_MICROS -> FormattedColumn.ofTimes(name, reader, 1_000);
      case UINT_8, UINT_16, UINT_32, UINT_64 -> new IntegerColumn(name, reader, true);
      case null, default -> new IntegerColumn(name, reader, false);
    };
  }

  private static Unit toUnit(TimeUnit unit) {
    InvalidParquetException.check(unit.isSet(), "a column has an unknown time unit");
    return unit.isSetMILLIS() ? Unit.MILLIS : unit.isSetMICROS() ? Unit.MICROS : Unit.NANOS;
  }
}
