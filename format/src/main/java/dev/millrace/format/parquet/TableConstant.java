package dev.millrace.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Text;
import dev.millrace.format.vector.ConstantColumn;
import java.math.BigDecimal;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A table's column that a data file lacks. It reads as the same value would from the file. */
final class TableConstant extends ConstantColumn {
  private final @Nullable Object value;

  /** Takes a value as {@code TableField.initialDefault} spells it. */
  TableConstant(String name, String type, @Nullable String text) {
    Object value = text == null ? null : parseValue(type, text);
    super(name, value == null ? null : formatValue(value), Presence.PRESENT);
    this.value = value;
  }

  private static Object parseValue(String type, String text) {
    return switch (type) {
      case "boolean" -> Boolean.valueOf(text);
      case "int", "long" -> Long.valueOf(text);
      case "float", "double" -> Double.valueOf(text);
      case "decimal" -> new BigDecimal(text);
      case "date" -> Text.of(text).parseDate();
      case "timestamp" -> Text.of(text).parseInstant();
      case "time" -> Text.of(DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.parse(text)));
      case "uuid" -> Text.of(text.toLowerCase(Locale.ROOT));
      case "string" -> Text.of(text);
      case "binary" -> HexFormat.of().parseHex(text);
      default -> throw new IllegalArgumentException("the type has no supported constant");
    };
  }

  private static Text formatValue(Object value) {
    return Text.of(
        switch (value) {
          case BigDecimal decimal -> ValueColumn.formatNumber(decimal);
          case Double number when Double.isFinite(number) && !number.equals(-0.0) ->
              ValueColumn.formatNumber(BigDecimal.valueOf(number));
          case byte[] bytes -> new String(bytes, UTF_8);
          default -> value.toString();
        });
  }

  @Override
  public byte[] getBytes(int row) {
    return value instanceof byte[] bytes ? bytes.clone() : getText(row).toByteArray();
  }

  @Override
  public @Nullable Object getObject(int row) {
    return value;
  }
}
