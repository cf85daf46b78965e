package dev.millrace.runtime.bytecode;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and copies the records in which a component can be a {@code Text} or a {@code String}. */
final class GenericRecords {
  private static final ClassValue<List<Field>> FIELDS =
      new ClassCache<>(GenericRecords::listFields);

  private GenericRecords() {}

  /** Returns null for another record, and for one whose own equals may convert. */
  static @Nullable List<?> listComponents(Record record) {
    List<Field> fields = FIELDS.get(record.getClass());
    if (fields.isEmpty()) {
      return null;
    }
    List<@Nullable Object> components = new ArrayList<>(fields.size());
    try {
      for (Field field : fields) {
        components.add(field.get(record));
      }
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read " + record.getClass(), exception);
    }
    return components;
  }

  /** Returns a record of the class of {@code model}, or null if it rejects {@code components}. */
  static @Nullable Object createRecord(Record model, List<?> components) {
    Class<?>[] types =
        FIELDS.get(model.getClass()).stream().map(Field::getType).toArray(Class<?>[]::new);
    try {
      Constructor<?> constructor = model.getClass().getDeclaredConstructor(types);
      constructor.setAccessible(true);
      return constructor.newInstance(components.toArray());
    } catch (ReflectiveOperationException | IllegalArgumentException _) {
      return null;
    }
  }

  private static List<Field> listFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    try {
      // The compiler makes the equals that it generates final.
      if (type.isRecord()
          && !type.getModule().isNamed()
          && isGeneric(type)
          && Modifier.isFinal(type.getMethod("equals", Object.class).getModifiers())) {
        for (RecordComponent component : type.getRecordComponents()) {
          fields.add(type.getDeclaredField(component.getName()));
          fields.getLast().setAccessible(true);
        }
      }
      return fields;
    } catch (ReflectiveOperationException | LinkageError _) {
      return List.of();
    }
  }

  private static boolean isGeneric(Class<?> type) {
    return type.getTypeParameters().length > 0
        || Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .anyMatch(
                component -> component != String.class && component.isAssignableFrom(String.class));
  }
}
