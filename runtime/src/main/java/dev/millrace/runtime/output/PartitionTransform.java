package dev.millrace.runtime.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.Encoding;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A partition transform of the Iceberg specification. Values are Iceberg's internal ones: a Long
 * for any integer, for days and for microseconds, and hexadecimal text for bytes.
 *
 * @param width of {@code bucket} and {@code truncate}
 * @param sourceType the table's type of the column at {@code columnIndex}
 */
record PartitionTransform(String name, int width, int columnIndex, String sourceType) {
  private static final long MICROS_PER_HOUR = 3_600_000_000L;

  static PartitionTransform parse(String transform, int columnIndex, String sourceType) {
    String[] parts = transform.split("[\\[\\]]", -1);
    return new PartitionTransform(
        parts[0], parts.length > 1 ? Integer.parseInt(parts[1]) : 0, columnIndex, sourceType);
  }

  @Nullable Object computeValue(EncodedRow row) {
    Object value = name.equals("void") ? null : readSource(row);
    return value == null ? null : transformValue(value);
  }

  Object transformValue(Object value) {
    return switch (name) {
      case "bucket" -> (long) ((computeHash(value) & Integer.MAX_VALUE) % width);
      case "truncate" -> truncateValue(value);
      case "hour" -> Math.floorDiv((long) value, MICROS_PER_HOUR);
      case "day", "month", "year" -> {
        long day =
            sourceType.equals("date")
                ? (long) value
                : Math.floorDiv((long) value, 24 * MICROS_PER_HOUR);
        LocalDate date = LocalDate.ofEpochDay(day);
        long year = date.getYear() - 1970L;
        yield name.equals("day")
            ? day
            : name.equals("year") ? year : 12 * year + date.getMonthValue() - 1;
      }
      default -> value;
    };
  }

  /** A value that the column cannot hold exactly fails later, in the file's writer. */
  private @Nullable Object readSource(EncodedRow row) {
    DataType type = row.getColumn(columnIndex).type();
    Decoder value = row.openColumn(columnIndex);
    if (type.kind() == DataType.Kind.OPTIONAL) {
      if (!value.readElementMarker()) {
        return null;
      }
      type = type.getElementType();
    }
    return switch (type.kind()) {
      case INT, LONG -> value.readLong();
      case BOOLEAN -> value.readLong() != 0;
      case FLOAT, DOUBLE -> value.readDouble();
      case DATE -> value.readDate().toEpochDay();
      case INSTANT -> {
        Instant instant = value.readInstant();
        yield instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1000;
      }
      case DECIMAL ->
          (row.getColumn(columnIndex).encoding() == Encoding.KEY
                  ? value.readDecimalKey()
                  : value.readDecimal())
              .setScale(
                  Integer.parseInt(
                      sourceType.substring(sourceType.indexOf(' ') + 1, sourceType.length() - 1)),
                  RoundingMode.DOWN);
      case BYTES ->
          HexFormat.of()
              .formatHex(
                  row.getColumn(columnIndex).isLast()
                          && row.getColumn(columnIndex).type().kind() == DataType.Kind.BYTES
                      ? value.readLastBytes()
                      : value.readBytes());
      default -> new String(Objects.requireNonNull(row.formatText(columnIndex)), UTF_8);
    };
  }

  private int computeHash(Object value) {
    return switch (value) {
      case Long number -> Hashing.murmur3_32().hashLongToInt(number);
      case BigDecimal decimal ->
          Hashing.murmur3_32().hashBytesToInt(decimal.unscaledValue().toByteArray());
      default ->
          Hashing.murmur3_32()
              .hashBytesToInt(
                  sourceType.equals("binary")
                      ? HexFormat.of().parseHex((String) value)
                      : ((String) value).getBytes(UTF_8));
    };
  }

  private Object truncateValue(Object value) {
    return switch (value) {
      case Long number when sourceType.equals("int") ->
          (long) (int) (number - Math.floorMod(number, width));
      case Long number -> number - Math.floorMod(number, width);
      case BigDecimal decimal ->
          decimal.subtract(
              new BigDecimal(
                  decimal.unscaledValue().mod(BigInteger.valueOf(width)), decimal.scale()));
      default -> {
        var text = (String) value;
        long length = sourceType.equals("binary") ? 2L * width : width;
        yield text.substring(
            0,
            text.offsetByCodePoints(
                0, (int) Math.min(length, text.codePointCount(0, text.length()))));
      }
    };
  }
}
