package dev.millrace.cli.support;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a size such as 4096, 64m, 128MiB or 1.5GB. Every unit is a power of 1,024. */
public final class ByteSizeConverter implements ITypeConverter<Long> {
  private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");

  @Override
  public Long convert(String text) {
    Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 4096, 64m or 2GiB");
    }
    String unit = matcher.group(2);
    int exponent = unit == null ? 0 : "kmgt".indexOf(unit) + 1;
    var bytes = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(1024).pow(exponent));
    if (bytes.toBigInteger().bitLength() >= Long.SIZE) {
      throw new TypeConversionException("size '" + text + "' is too large");
    }
    return bytes.longValue();
  }
}
