package dev.millrace.engine.codec;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Text} or {@code String} within the records and Optionals of a type.
 *
 * @param columnName the names of the enclosing components, joined by periods
 * @param getter returns the text of an instance of the outermost type, or null if it is absent
 */
public record TextComponent(
    DataType type, String columnName, UnaryOperator<@Nullable Object> getter) {

  /** Returns the texts of {@code type} in declaration order, without the elements of lists. */
  public static List<TextComponent> listComponents(DataType type) {
    List<TextComponent> components = new ArrayList<>();
    addComponents(type, "", value -> value, components);
    return components;
  }

  private static void addComponents(
      DataType type,
      String columnName,
      UnaryOperator<@Nullable Object> getter,
      List<TextComponent> components) {
    switch (type.kind()) {
      case TEXT, STRING -> components.add(new TextComponent(type, columnName, getter));
      case OPTIONAL ->
          addComponents(
              type.getElementType(),
              columnName,
              root -> getter.apply(root) instanceof Optional<?> value ? value.orElse(null) : null,
              components);
      case RECORD -> {
        for (int index = 0; index < type.components().size(); index++) {
          DataType component = type.components().get(index);
          MethodHandle field = RecordHandles.findGetter(type, index);
          addComponents(
              component,
              (columnName.isEmpty() ? "" : columnName + ".") + component.getSimpleName(),
              root -> readField(field, getter.apply(root)),
              components);
        }
      }
      default -> {}
    }
  }

  private static @Nullable Object readField(MethodHandle field, @Nullable Object record) {
    try {
      return record == null ? null : (Object) field.invokeExact(record);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new LinkageError("a field getter threw a checked exception", checked);
    }
  }
}
