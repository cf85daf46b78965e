package dev.millrace.runtime.codec;

import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.runtime.collection.JdkFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Gives generated codecs the content of a {@link String} or a {@link BigDecimal} without the copy
 * that their methods make. If a JDK lacks a field, {@link Encoders} writes the same bytes.
 */
final class DirectEncoders {
  /** One byte for each character of a Latin-1 string, and two for each of any other. */
  private static final @Nullable MethodHandle STRING_BYTES = findGetter(String.class, "value");

  /** The unscaled value, or {@link Encoders#NOT_COMPACT}. */
  private static final @Nullable MethodHandle COMPACT_UNSCALED =
      findGetter(BigDecimal.class, "intCompact");

  private DirectEncoders() {}

  static long getCompactUnscaled(BigDecimal value) throws Throwable {
    return COMPACT_UNSCALED == null
        ? Encoders.NOT_COMPACT
        : (long) COMPACT_UNSCALED.invokeExact(value);
  }

  static int writeString(String string, RecordBatch batch, int position) throws Throwable {
    int end = tryWriteAscii(string, batch, position);
    return end < 0 ? Encoders.writeString(string, batch, position) : end + 1;
  }

  static int writeLastString(String string, RecordBatch batch, int position) throws Throwable {
    int end = tryWriteAscii(string, batch, position);
    return end < 0 ? Encoders.writeLastString(string, batch, position) : end;
  }

  private static int tryWriteAscii(String string, RecordBatch batch, int position)
      throws Throwable {
    if (STRING_BYTES == null) {
      return -1;
    }
    byte[] bytes = (byte[]) STRING_BYTES.invokeExact(string);
    return bytes.length == string.length()
        ? Encoders.tryWritePlainAscii(bytes, batch, position)
        : -1;
  }

  private static @Nullable MethodHandle findGetter(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      return JdkFields.trySetAccessible(field)
          ? MethodHandles.lookup().unreflectGetter(field)
          : null;
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}
