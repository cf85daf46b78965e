package dev.millrace.format.filter;

import dev.millrace.api.Text;
import dev.millrace.format.filter.ColumnType.Kind;
import dev.millrace.format.filter.OrderCondition.ValueReader;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.table.predicate.Literal;
import dev.millrace.table.predicate.RowPredicate.Comparison;
import dev.millrace.table.predicate.RowPredicate.In;
import dev.millrace.table.predicate.RowPredicate.IsNull;
import dev.millrace.table.predicate.RowPredicate.Leaf;
import dev.millrace.table.predicate.RowPredicate.Like;
import dev.millrace.table.predicate.RowPredicate.Operator;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Converts the literals of one condition to the type of its column in one file.
 *
 * @param untypedKind as which an untyped column is compared
 */
record LeafBinder(Leaf leaf, NestedColumn column, ColumnType type, Kind untypedKind) {
  /** Above every literal, and so in the place of infinity and NaN. */
  private static final BigDecimal INFINITY = BigDecimal.ONE.scaleByPowerOfTen(100_000);

  private static final Pattern NON_FINITE = Pattern.compile("(?i) *[-+]?(nan|inf|infinity) *");
  private static final String UUID_PATTERN = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** Throws IllegalArgumentException if a literal does not fit the column. */
  Condition bindLeaf() {
    boolean isUntyped = type.kind() == Kind.UNTYPED;
    Kind kind = isUntyped ? untypedKind : type.kind();
    if (leaf instanceof IsNull test) {
      return LeafCondition.createNullTest(column, test.isNegated());
    }
    if (leaf instanceof Like like) {
      if (kind != Kind.STRING && kind != Kind.UUID) {
        throw createTypeError("a pattern of LIKE");
      }
      return LeafCondition.createLike(column, like);
    }
    if (leaf.literals().isEmpty()) {
      return Condition.createConstant(false);
    }
    return switch (kind) {
      case NUMBER ->
          bind(Literal::findNumber, isUntyped ? LeafBinder::parseNumber : BatchColumn::getDecimal);
      // Adding 0.0 makes both zeros one value.
      case FLOAT ->
          bind(
              literal -> toDouble(literal, number -> (double) number.floatValue()),
              (values, row) -> values.getFloat(row) + 0.0);
      case DOUBLE ->
          bind(
              literal -> toDouble(literal, BigDecimal::doubleValue),
              (values, row) -> values.getDouble(row) + 0.0);
      case BOOLEAN ->
          bind(
              literal ->
                  Optional.ofNullable(literal instanceof Literal.Bool bool ? bool.value() : null),
              BatchColumn::getBoolean);
      case TIMESTAMP ->
          bind(Literal::findInstant, isUntyped ? this::parseInstant : BatchColumn::getInstant);
      case STRING -> bindStrings(isUntyped);
      case UUID ->
          bind(
              literal ->
                  toText(literal)
                      .filter(text -> text.matches(UUID_PATTERN))
                      .map(text -> Text.of(text.toLowerCase(Locale.ROOT))),
              BatchColumn::getText);
      case TIME ->
          bind(literal -> toText(literal).flatMap(LeafBinder::toTime), BatchColumn::getText);
      case UNTYPED, NESTED -> throw createTypeError(leaf.literals().getFirst());
    };
  }

  private Condition bindStrings(boolean isUntyped) {
    if (leaf.literals().getFirst() instanceof Literal.Timestamp) {
      // The statistics of strings say nothing about the timestamps that they spell.
      Condition parsed = bind(Literal::findInstant, BatchColumn::getInstant);
      return new LeafCondition(column) {
        @Override
        boolean testValue(int row) {
          return parsed.test(row);
        }

        @Override
        Coverage findValueCoverage(BatchColumn limits, boolean mayHaveNan) {
          return Coverage.UNKNOWN;
        }
      };
    }
    boolean mayBeAmbiguous =
        isUntyped
            && getOperator().isOrdering()
            && leaf.literals().getFirst().findNumber().isPresent();
    return bind(
        literal -> toText(literal).map(Text::of),
        mayBeAmbiguous ? this::readUnambiguousText : BatchColumn::getText);
  }

  private <T extends Comparable<? super T>> Condition bind(
      Function<Literal, Optional<T>> converter, ValueReader<T> reader) {
    return new OrderCondition<>(
        column,
        getOperator(),
        leaf.literals().stream()
            .map(literal -> converter.apply(literal).orElseThrow(() -> createTypeError(literal)))
            .toList(),
        reader,
        type.units());
  }

  private Operator getOperator() {
    if (leaf instanceof Comparison comparison) {
      return comparison.operator();
    }
    return ((In) leaf).isNegated() ? Operator.NOT_EQUAL : Operator.EQUAL;
  }

  private Text readUnambiguousText(BatchColumn values, int row) {
    Text text = values.getText(row);
    Literal literal = leaf.literals().getFirst();
    int textOrder = text.compareTo(Text.of(toText(literal).orElseThrow()));
    int numberOrder =
        new Literal.Text(text.toString())
            .findNumber()
            .map(number -> number.compareTo(literal.findNumber().orElseThrow()))
            .orElse(textOrder);
    if (getOperator().accepts(textOrder) != getOperator().accepts(numberOrder)) {
      throw values.createValueError(
          "%s and %s have another order as texts than as numbers; remove the literal's quotes"
              .formatted(text, literal));
    }
    return text;
  }

  /** A word such as "unknown" differs from a string that spells a date, in any reading. */
  private Instant parseInstant(BatchColumn values, int row) {
    try {
      return values.getInstant(row);
    } catch (IllegalArgumentException e) {
      if (getOperator().isOrdering()
          || !(leaf.literals().getFirst() instanceof Literal.Text)
          || values.getString(row).chars().anyMatch(Character::isDigit)) {
        throw e;
      }
      return Instant.MIN;
    }
  }

  private static BigDecimal parseNumber(BatchColumn values, int row) {
    try {
      return values.getDecimal(row);
    } catch (IllegalArgumentException e) {
      if (!NON_FINITE.matcher(values.getString(row)).matches()) {
        throw e;
      }
      double value = values.getDouble(row);
      return INFINITY.multiply(BigDecimal.valueOf(Double.isNaN(value) ? 2 : Math.signum(value)));
    }
  }

  private static Optional<String> toText(Literal literal) {
    return Optional.ofNullable(literal instanceof Literal.Text text ? text.value() : null);
  }

  private static Optional<Double> toDouble(Literal literal, Function<BigDecimal, Double> rounding) {
    return switch (toText(literal).orElse("").toLowerCase(Locale.ROOT)) {
      case "nan" -> Optional.of(Double.NaN);
      case "inf", "infinity" -> Optional.of(Double.POSITIVE_INFINITY);
      case "-inf", "-infinity" -> Optional.of(Double.NEGATIVE_INFINITY);
      default -> literal.findNumber().map(number -> rounding.apply(number) + 0.0);
    };
  }

  private static Optional<Text> toTime(String text) {
    try {
      return Optional.of(Text.of(DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.parse(text))));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  private IllegalArgumentException createTypeError(Object literal) {
    Kind kind = type.kind() == Kind.UNTYPED ? untypedKind : type.kind();
    return new IllegalArgumentException(
        "--where compares the %s column %s with %s"
            .formatted(kind.name().toLowerCase(Locale.ROOT), leaf.column(), literal));
  }
}
