package dev.millrace.runtime.javajob;

import dev.millrace.api.Max;
import dev.millrace.api.Min;
import dev.millrace.api.Sum;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.DataType.Kind;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.Aggregates.Column;
import dev.millrace.format.record.Aggregates.ColumnType;
import dev.millrace.format.record.Aggregates.Operator;
import java.lang.annotation.Annotation;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads the aggregates that a value type declares, throwing IllegalArgumentException with a message
 * for the user if they are invalid.
 */
final class AggregateResolver {
  private static final Map<Class<? extends Annotation>, Operator> OPERATORS =
      Map.of(Sum.class, Operator.SUM, Min.class, Operator.MIN, Max.class, Operator.MAX);

  private AggregateResolver() {}

  static Aggregates resolveAnnotations(DataType valueType) {
    Map<String, Operator> operators = new HashMap<>();
    collectOperators(valueType, operators);
    if (operators.isEmpty()) {
      return Aggregates.NONE;
    }
    List<Column> columns = new ArrayList<>();
    for (DataType column : valueType.getColumns()) {
      Operator operator = operators.get(column.name());
      if (operator == null) {
        throw new IllegalArgumentException(
            column.name() + " needs @Sum, @Min or @Max, because another component has one");
      }
      if (column.kind() == Kind.OPTIONAL) {
        columns.add(Column.PRESENCE);
      }
      columns.add(createColumn(operator, column));
    }
    return new Aggregates(columns);
  }

  /** Returns the aggregates of a SumJob, whose components are sums without an annotation. */
  static Aggregates resolveLongSums(DataType valueType) {
    Map<String, Operator> operators = new HashMap<>();
    collectOperators(valueType, operators);
    List<DataType> columns = valueType.getColumns();
    for (DataType column : columns.isEmpty() ? List.of(valueType) : columns) {
      if (column.kind() != Kind.LONG) {
        throw new IllegalArgumentException(
            "a SumJob's value must be a Long or a record of longs, but "
                + describeType(column)
                + "; for other types, implement Mapper and declare @Sum, @Min or @Max");
      }
      if (operators.getOrDefault(column.name(), Operator.SUM) != Operator.SUM) {
        throw new IllegalArgumentException(
            "a SumJob only sums, but "
                + column.name()
                + " has @Min or @Max; implement Mapper instead");
      }
    }
    return new Aggregates(
        columns.stream().map(_ -> new Column(Operator.SUM, ColumnType.LONG)).toList());
  }

  /** Adds the operator of each annotated column under the column's name. */
  private static void collectOperators(DataType type, Map<String, Operator> operators) {
    if (type.kind() != Kind.RECORD) {
      return;
    }
    RecordComponent[] declarations = type.javaClass().getRecordComponents();
    for (int index = 0; index < declarations.length; index++) {
      DataType component = type.components().get(index);
      List<Operator> declared =
          Arrays.stream(declarations[index].getAnnotations())
              .map(annotation -> OPERATORS.get(annotation.annotationType()))
              .filter(Objects::nonNull)
              .toList();
      if (declared.size() > 1) {
        throw new IllegalArgumentException(
            component.name() + " has more than one of @Sum, @Min and @Max");
      }
      if (declared.isEmpty()) {
        collectOperators(component, operators);
      } else {
        operators.put(component.name(), createColumn(declared.getFirst(), component).operator());
      }
    }
  }

  private static Column createColumn(Operator operator, DataType column) {
    boolean isOptionalSum = operator == Operator.SUM && column.kind() == Kind.OPTIONAL;
    Kind kind = (isOptionalSum ? column.getElementType() : column).kind();
    if (operator == Operator.SUM && kind != Kind.INT && kind != Kind.LONG && kind != Kind.DECIMAL) {
      boolean isFloatingPoint = kind == Kind.FLOAT || kind == Kind.DOUBLE;
      throw new IllegalArgumentException(
          "@Sum needs an int, a long or a BigDecimal, but "
              + describeType(column)
              + (isFloatingPoint ? ", whose sums depend on the order of addition" : ""));
    }
    ColumnType type =
        switch (kind) {
          case INT -> ColumnType.INT;
          case LONG, BOOLEAN, ENUM, DATE -> ColumnType.LONG;
          case FLOAT, DOUBLE -> ColumnType.DOUBLE;
          case INSTANT -> ColumnType.INSTANT;
          case DECIMAL -> ColumnType.DECIMAL;
          case TEXT, STRING, BYTES -> ColumnType.BYTES;
          case OPTIONAL, LIST, VOID, RECORD, ANY ->
              throw new IllegalArgumentException(
                  "@Min and @Max need a scalar, but " + describeType(column));
        };
    return new Column(operator, type);
  }

  private static String describeType(DataType column) {
    return column.name() + " has the type " + column.javaClass().getSimpleName();
  }
}
