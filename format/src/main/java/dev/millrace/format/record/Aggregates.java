package dev.millrace.format.record;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * How each column of a job's encoded values is folded. Every operator is exact, commutative and
 * associative, so the values of a key may be folded anywhere, in any order, without user code.
 */
public record Aggregates(List<Column> columns) {
  /** The description of a job whose values must reach its reducer unchanged. */
  public static final Aggregates NONE = new Aggregates(List.of());

  private static final String SETTING = "aggregates";

  public enum Operator {
    SUM,
    MIN,
    MAX
  }

  /** A column's encoding, and the number of longs (lanes) that it has in a {@link RecordBatch}. */
  public enum ColumnType {
    /** Like {@link #LONG}, but a final sum must fit in 32 bits. */
    INT(1),
    /** Also a boolean, an enum's ordinal and a date's epoch day. */
    LONG(1),
    /** The lane holds bits whose signed order is the order of the values. */
    DOUBLE(1),
    /** Seconds, then nanoseconds. */
    INSTANT(2),
    /** The low 64 bits of the unscaled value, then its head: 56 more bits above the scale. */
    DECIMAL(2),
    BYTES(0);

    private final int laneCount;

    ColumnType(int laneCount) {
      this.laneCount = laneCount;
    }

    public int getLaneCount() {
      return laneCount;
    }
  }

  /**
   * One total of a key.
   *
   * @param isPresence whether it is 1 or 0, for whether any addend of the next column was present.
   *     An absent addend is 0 there, and a total in {@code Encoding.VALUE} is an Optional.
   */
  public record Column(Operator operator, ColumnType type, boolean isPresence) {
    public static final Column PRESENCE = new Column(Operator.MAX, ColumnType.LONG, true);

    public Column(Operator operator, ColumnType type) {
      this(operator, type, false);
    }

    public Column {
      if (operator == Operator.SUM
          && type != ColumnType.INT
          && type != ColumnType.LONG
          && type != ColumnType.DECIMAL) {
        throw new IllegalArgumentException("a column of type " + type + " has no exact sum");
      }
    }

    private static Column parse(String text) {
      if (text.equals(PRESENCE.toString())) {
        return PRESENCE;
      }
      String[] parts = text.toUpperCase(Locale.ROOT).split(":", -1);
      if (parts.length != 2) {
        throw new IllegalArgumentException("aggregate \"" + text + "\" is not OPERATOR:TYPE");
      }
      return new Column(Operator.valueOf(parts[0]), ColumnType.valueOf(parts[1]));
    }

    @Override
    public String toString() {
      return isPresence ? "presence" : (operator + ":" + type).toLowerCase(Locale.ROOT);
    }
  }

  public Aggregates {
    columns = List.copyOf(columns);
  }

  /**
   * Parses the form of {@link #toString}, such as {@code sum:long,max:decimal}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  public static Aggregates parse(String text) {
    return text.isEmpty()
        ? NONE
        : new Aggregates(Arrays.stream(text.split(",", -1)).map(Column::parse).toList());
  }

  /** Returns what {@link #addToSettings} stored, or {@link #NONE}. */
  public static Aggregates fromSettings(JobSettings settings) {
    return parse(settings.getValue(SETTING).orElse(""));
  }

  public JobSettings addToSettings(JobSettings settings) {
    return isEmpty() ? settings : settings.withValue(SETTING, toString());
  }

  public boolean isEmpty() {
    return columns.isEmpty();
  }

  public boolean hasColumn(ColumnType type) {
    return columns.stream().anyMatch(column -> column.type() == type);
  }

  /** Returns the number of lanes of a value, or 0 if values have no fixed-width form. */
  public int getLaneCount() {
    return hasColumn(ColumnType.BYTES)
        ? 0
        : columns.stream().mapToInt(column -> column.type().getLaneCount()).sum();
  }

  @Override
  public String toString() {
    return columns.stream().map(Column::toString).collect(Collectors.joining(","));
  }
}
