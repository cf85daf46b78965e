package dev.millrace.engine.codec;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.program.RecordBatch;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats objects as output columns by their run-time class, which may be any supported type. */
public final class ObjectFormatter {
  public static final String VALUE_NAME = "value";

  private record TypeFormat(Codec codec, ColumnFormatter formatter) {}

  private final Map<Class<?>, TypeFormat> formats = new HashMap<>();
  private final Map<Class<?>, Codec> sharedCodecs;
  private final RecordBatch scratch = new RecordBatch(1, 0);

  /** Creates a formatter that keeps generated codecs in {@code sharedCodecs}, for later tasks. */
  public ObjectFormatter(Map<Class<?>, Codec> sharedCodecs) {
    this.sharedCodecs = sharedCodecs;
  }

  /** Appends an object's columns; {@code allowsTabs} applies if the object itself is text. */
  public void appendObject(@Nullable Object object, boolean allowsTabs, RowBuffer row) {
    Object value = Encoders.checkNotNull(object, VALUE_NAME);
    if (value instanceof Text text) {
      row.appendText(
          TextAccess.getBytes(text),
          TextAccess.getStart(text),
          TextAccess.getEnd(text),
          allowsTabs,
          VALUE_NAME);
    } else if (value instanceof String string) {
      byte[] encoded = Utf8.encode(string);
      row.appendText(encoded, 0, encoded.length, allowsTabs, VALUE_NAME);
    } else if (value instanceof Long number) {
      row.appendLong(number);
    } else {
      appendEncoded(value, row);
    }
  }

  private void appendEncoded(Object value, RowBuffer row) {
    Class<?> javaClass =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    TypeFormat format = formats.get(javaClass);
    if (format == null) {
      if (javaClass.isRecord() && javaClass.getTypeParameters().length > 0) {
        appendGenericRecord(value, row);
        return;
      }
      DataType type = TypeResolver.resolveClass(javaClass, VALUE_NAME);
      Codec codec =
          sharedCodecs.computeIfAbsent(
              javaClass, _ -> CodecGenerator.generateCodec(type, Encoding.VALUE));
      format = new TypeFormat(codec, new ColumnFormatter(type, Encoding.VALUE));
      formats.put(javaClass, format);
    }
    int length = format.codec().encode(value, scratch, 0);
    format.formatter().appendColumns(scratch.getBytes(), 0, length, row);
  }

  /** Type arguments are erased at run time, so each component is formatted by its own class. */
  private void appendGenericRecord(Object value, RowBuffer row) {
    try {
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        Field field = value.getClass().getDeclaredField(component.getName());
        field.setAccessible(true);
        appendObject(field.get(value), false, row);
      }
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException(
          "cannot access record " + value.getClass().getName(), exception);
    }
  }
}
