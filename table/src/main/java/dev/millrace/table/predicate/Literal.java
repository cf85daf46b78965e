package dev.millrace.table.predicate;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A constant of a predicate, which is never null. Its {@code toString} is SQL. */
public sealed interface Literal {
  /** Returns the number that this is or spells. */
  default Optional<BigDecimal> findNumber() {
    return this instanceof Numeric number ? Optional.of(number.value) : Optional.empty();
  }

  /** Returns the date or timestamp that this is or spells in ISO 8601, by default in UTC. */
  default Optional<Instant> findInstant() {
    return this instanceof Timestamp time ? Optional.of(time.value) : Optional.empty();
  }

  record Numeric(BigDecimal value) implements Literal {
    @Override
    public String toString() {
      return value.toString();
    }
  }

  record Bool(boolean value) implements Literal {
    @Override
    public String toString() {
      return value ? "TRUE" : "FALSE";
    }
  }

  /** A DATE is the midnight that starts it in UTC. */
  record Timestamp(Instant value) implements Literal {
    @Override
    public String toString() {
      return "TIMESTAMP '" + value + "'";
    }
  }

  /** A string, which takes the type of a column that has one. */
  record Text(String value) implements Literal {
    private static final Pattern TIMESTAMP =
        Pattern.compile(
            "(\\d{4})-(\\d\\d?)-(\\d\\d?)(?:[T ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?)"
                + " ?(?:Z|UTC|([-+]\\d\\d(?::?\\d\\d)?))?)?");

    private static final Pattern NUMBER =
        Pattern.compile("[-+]?(\\d{1,400}(\\.\\d{0,400})?|\\.\\d{1,400})([eE][-+]?\\d{1,3})?");

    @Override
    public Optional<Instant> findInstant() {
      Matcher parts = TIMESTAMP.matcher(value);
      if (!parts.matches()) {
        return Optional.empty();
      }
      try {
        return Optional.of(
            LocalDate.of(
                    Integer.parseInt(parts.group(1)),
                    Integer.parseInt(parts.group(2)),
                    Integer.parseInt(parts.group(3)))
                .atTime(
                    parts.group(4) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(4)))
                .toInstant(
                    parts.group(5) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(5))));
      } catch (DateTimeException _) {
        return Optional.empty();
      }
    }

    @Override
    public Optional<BigDecimal> findNumber() {
      return NUMBER.matcher(value).matches()
          ? Optional.of(new BigDecimal(value))
          : Optional.empty();
    }

    @Override
    public String toString() {
      return "'" + value.replace("'", "''") + "'";
    }
  }
}
