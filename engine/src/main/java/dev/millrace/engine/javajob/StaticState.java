package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.StaticFieldAnalysis;
import dev.millrace.engine.bytecode.StaticFieldAnalysis.StaticField;
import dev.millrace.engine.program.TaskFailure;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Detects a task that modifies an object in one of the job's static fields. */
final class StaticState {
  private final Class<?> jobClass;
  private final List<StaticField> fields;
  private final Map<StaticField, Long> initialHashes = new HashMap<>();

  StaticState(Class<?> jobClass, List<StaticField> fields) {
    this.jobClass = jobClass;
    this.fields = fields;
  }

  /** Initializes the fields' classes and hashes the fields, unless an earlier task has done so. */
  synchronized void recordInitialState() {
    fields.forEach(field -> initialHashes.computeIfAbsent(field, this::hashField));
  }

  synchronized void checkUnmodified() {
    for (StaticField field : fields) {
      if (!Long.valueOf(hashField(field)).equals(initialHashes.get(field))) {
        throw new TaskFailure(
            TaskFailure.Kind.INVALID_JOB,
            "The job modified " + field.describeField() + ". " + StaticFieldAnalysis.ADVICE);
      }
    }
  }

  private long hashField(StaticField staticField) {
    try {
      Field field =
          Class.forName(staticField.className(), true, jobClass.getClassLoader())
              .getDeclaredField(staticField.name());
      return new ObjectGraphHasher(jobClass).hashGraph(ObjectGraphHasher.readField(field, null));
    } catch (ReflectiveOperationException | LinkageError thrown) {
      throw UserErrors.createFailure("Cannot initialize " + staticField.describeField(), thrown);
    }
  }
}
