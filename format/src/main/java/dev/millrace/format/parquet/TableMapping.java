package dev.millrace.format.parquet;

import dev.millrace.format.filter.ColumnType.Kind;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.SchemaException;
import dev.millrace.storage.TableField;
import dev.millrace.storage.TableFile;
import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/** Finds the fields of an Iceberg table in one file, by the specification's column projection. */
final class TableMapping {
  private final String uri;
  private final TableFile table;
  private final boolean hasFieldIds;

  TableMapping(ParquetFile file, TableFile table) throws SchemaException {
    uri = file.input.path().toString();
    this.table = table;
    hasFieldIds = file.schema.children.stream().anyMatch(node -> node.element.isSetField_id());
    if (!hasFieldIds && table.schema().stream().allMatch(field -> field.mappedNames().isEmpty())) {
      throw new SchemaException(
          uri, "it has no field IDs, and its table has no schema.name-mapping.default");
    }
  }

  /** Returns a type's name without its parameters, time zone and precision. */
  static String getTypeName(TableField field) {
    return field.type().replaceFirst("[(\\[].*|(?<=timestamp).*", "").replace("fixed", "binary");
  }

  static Kind getKind(TableField field) {
    return switch (getTypeName(field)) {
      case "boolean" -> Kind.BOOLEAN;
      case "int", "long", "decimal" -> Kind.NUMBER;
      case "float" -> Kind.FLOAT;
      case "double" -> Kind.DOUBLE;
      case "date", "timestamp" -> Kind.TIMESTAMP;
      case "time" -> Kind.TIME;
      case "uuid" -> Kind.UUID;
      case "string", "binary" -> Kind.STRING;
      default -> Kind.NESTED;
    };
  }

  /** Returns the child of {@code group} that stores {@code field}, or null. */
  @Nullable SchemaNode findNode(TableField field, SchemaNode group) throws SchemaException {
    List<SchemaNode> matches =
        group.children.stream()
            .filter(
                node ->
                    node.element.isSetField_id()
                        ? node.element.getField_id() == field.id()
                        : (!table.partitionValues().containsKey(field.id())
                            && field.mappedNames().contains(node.getName())))
            .toList();
    boolean mayBeUnmapped =
        hasFieldIds
            && group.children.stream()
                .anyMatch(
                    node -> !node.element.isSetField_id() && node.getName().equals(field.name()));
    if (matches.size() > 1
        || (matches.isEmpty()
            && mayBeUnmapped
            && !table.partitionValues().containsKey(field.id()))) {
      throw new SchemaException(
          uri, "its field IDs do not identify one column as the table's column " + field.name());
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  /** Returns the column of a field that the file lacks: its partition's value, or its default. */
  BatchColumn createConstant(String name, TableField field) throws SchemaException {
    String text =
        table
            .partitionValues()
            .getOrDefault(field.id(), Optional.ofNullable(field.initialDefault()))
            .orElse(null);
    if (field.children().stream().anyMatch(this::hasPartitionValue)) {
      throw createTypeError(field, "absent but for a partition value");
    }
    try {
      return new TableConstant(name, getTypeName(field), text);
    } catch (IllegalArgumentException | DateTimeException _) {
      throw createTypeError(field, "the constant " + text);
    }
  }

  private boolean hasPartitionValue(TableField field) {
    return table.partitionValues().getOrDefault(field.id(), Optional.empty()).isPresent()
        || field.children().stream().anyMatch(this::hasPartitionValue);
  }

  /** Annotates the bytes of a string or a UUID, which early writers did not. */
  static void annotateLeaf(TableField field, SchemaNode leaf) {
    if (leaf.getAnnotation().isEmpty()) {
      if (field.type().equals("string") && leaf.element.getType() == Type.BYTE_ARRAY) {
        leaf.element.setLogicalType(LogicalType.STRING(new StringType()));
      } else if (field.type().equals("uuid") && leaf.element.getType_length() == 16) {
        leaf.element.setLogicalType(LogicalType.UUID(new UUIDType()));
      }
    }
  }

  /** Widens a stored float or date whose type was promoted. Other promotions change no value. */
  static void promoteColumn(TableField field, BatchColumn column) {
    if (column instanceof FloatingPointColumn floats && getKind(field) == Kind.DOUBLE) {
      floats.promoteToDouble();
    } else if (column instanceof TemporalColumn dates && getTypeName(field).equals("timestamp")) {
      dates.promoteToTimestamp();
    }
  }

  SchemaException createTypeError(TableField field, String stored) {
    return new SchemaException(
        uri,
        "the table's column %s of type %s is %s there, which is not supported"
            .formatted(field.name(), field.type(), stored));
  }
}
