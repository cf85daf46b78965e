package dev.millrace.engine.table;

import dev.millrace.api.Text;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** A column that is stored as text, and parsed as the field's type. */
public abstract class TextColumn extends Column {
  protected TextColumn(String name) {
    super(name);
  }

  @Override
  public abstract Text getText(int row);

  @Override
  public byte[] getBytes(int row) {
    return getText(row).toByteArray();
  }

  @Override
  public long getLong(int row) {
    try {
      return getText(row).parseLong();
    } catch (NumberFormatException e) {
      throw createParseError(e);
    }
  }

  @Override
  public float getFloat(int row) {
    getDouble(row);
    return Float.parseFloat(getText(row).toString());
  }

  @Override
  public double getDouble(int row) {
    try {
      return getText(row).parseDouble();
    } catch (NumberFormatException e) {
      throw createParseError(e);
    }
  }

  @Override
  public boolean getBoolean(int row) {
    String text = getText(row).toString();
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw createValueError("the value is neither true nor false");
    }
    return text.equalsIgnoreCase("true");
  }

  @Override
  public BigDecimal getDecimal(int row) {
    try {
      return getText(row).parseBigDecimal();
    } catch (NumberFormatException e) {
      throw createParseError(e);
    }
  }

  @Override
  public Instant getInstant(int row) {
    try {
      return Instant.parse(getText(row).toString());
    } catch (DateTimeParseException e) {
      throw createParseError(e);
    }
  }

  @Override
  public LocalDate getDate(int row) {
    try {
      return LocalDate.parse(getText(row).toString());
    } catch (DateTimeParseException e) {
      throw createParseError(e);
    }
  }

  @Override
  public @Nullable Object getObject(int row) {
    return isNull(row) ? null : getText(row);
  }

  private IllegalArgumentException createParseError(RuntimeException cause) {
    return createValueError(String.valueOf(cause.getMessage()));
  }
}
