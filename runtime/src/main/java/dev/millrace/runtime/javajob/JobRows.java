package dev.millrace.runtime.javajob;

import dev.millrace.api.Text;
import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.EncodedColumn;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.encoding.TableSchema;
import dev.millrace.format.record.StageSettings;
import dev.millrace.runtime.bytecode.JarClasses;
import dev.millrace.runtime.bytecode.OutputCalls;
import dev.millrace.runtime.codec.ObjectFormatter;
import dev.millrace.runtime.codec.TypeResolver;
import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a job's code shows about its rows before it runs. The checks of each row at run time cover
 * the rest.
 */
public final class JobRows {
  private final JobClass job;

  /** The argument classes of each call of {@code Output.write}; empty if any is unknown. */
  private final List<List<Class<?>>> writes = new ArrayList<>();

  /** Takes the result of {@code OutputCalls.listCalls}. */
  public JobRows(JobClass job, List<List<ClassDesc>> calls) {
    this.job = job;
    for (List<ClassDesc> call : calls) {
      String descriptor = MethodTypeDesc.of(ConstantDescs.CD_void, call).descriptorString();
      writes.add(
          MethodType.fromMethodDescriptorString(descriptor, job.getJavaClass().getClassLoader())
              .parameterList());
    }
    if (!writes.stream().flatMap(List::stream).allMatch(JobRows::isExact)) {
      writes.clear();
    }
  }

  /** Analyzes the code of {@code job} in {@code jar}, which a job under JobTester lacks. */
  static JobRows analyzeJar(JobClass job, Path jar) throws IOException {
    if (Files.notExists(jar)) {
      return new JobRows(job, List.of());
    }
    String className = job.getJavaClass().getName();
    JarClasses classes = JarClasses.readJar(jar, name -> !name.startsWith("META-INF/"));
    return new JobRows(job, OutputCalls.listCalls(jar, classes, className));
  }

  /** Returns the columns of the first write, if they are known. All rows must have the same. */
  Optional<List<EncodedColumn>> findWrittenColumns() {
    if (writes.isEmpty()) {
      return Optional.empty();
    }
    List<EncodedColumn> columns = new ArrayList<>();
    try {
      for (Class<?> argument : writes.getFirst()) {
        Class<?> written = argument == char.class ? String.class : StageCode.boxClass(argument);
        DataType type = TypeResolver.resolveClass(written, ObjectFormatter.VALUE_NAME);
        columns.addAll(new ColumnFormatter(type, Encoding.VALUE).getEncodedColumns());
      }
    } catch (IllegalArgumentException _) {
      return Optional.empty(); // A generic record has no declared columns.
    }
    return Optional.of(columns);
  }

  /**
   * Returns each schema that the rows can have, or none if that is unknown. See {@link
   * #hasExactTypes}.
   */
  public List<TableSchema> listPossibleSchemas(boolean hasReducers) {
    List<DataType> keyColumns = job.keyType().getColumns();
    List<DataType> key = hasReducers ? keyColumns.subList(0, job.groupColumnCount()) : keyColumns;
    if (!hasReducers || !job.hasReduce()) {
      return List.of(nameColumns(key, Stream.of(job.valueType())));
    }
    try {
      return writes.stream()
          .map(
              write ->
                  nameColumns(
                      key,
                      write.stream()
                          .map(
                              type ->
                                  TypeResolver.resolveClass(
                                      type.isRecord() ? type : Long.class,
                                      ObjectFormatter.VALUE_NAME))))
          .toList();
    } catch (IllegalArgumentException _) {
      return List.of(); // A generic record has no declared columns.
    }
  }

  /** Returns whether those schemas have the rows' types. Java may widen a scalar argument. */
  public boolean hasExactTypes() {
    return writes.stream().flatMap(List::stream).allMatch(Class::isRecord);
  }

  /** Returns the names of the key's columns that every row has, whatever reduce writes. */
  public List<String> listGroupColumns() {
    return nameColumns(job.keyType().getColumns().subList(0, job.groupColumnCount()), Stream.of())
        .names();
  }

  /**
   * Throws IllegalArgumentException, with a message for the user, if no write of reduce has the
   * result type of {@code stage}.
   */
  public void checkResultType(StageSettings stage) {
    Class<?> expected =
        StageCode.boxClass(new StageCode(job, false).resolveResultType(stage).javaClass());
    if (job.hasReduce()
        && !writes.isEmpty()
        && writes.stream().noneMatch(write -> hasType(write, expected))) {
      throw new IllegalArgumentException(
          "reduce writes (%s), but a later stage uses this result, so each write must pass one %s; Stage.setResultType declares another class"
              .formatted(
                  writes.getFirst().stream().map(Class::getName).collect(Collectors.joining(", ")),
                  expected.getName()));
    }
  }

  private static boolean hasType(List<Class<?>> write, Class<?> expected) {
    if (write.size() != 1) {
      return write.isEmpty() && expected == Void.class;
    }
    Class<?> type = write.getFirst();
    // Java widens an int or a float argument.
    return expected.isAssignableFrom(StageCode.boxClass(type))
        || (type == long.class && expected == Integer.class)
        || (type == double.class && expected == Float.class)
        || (type == float.class && expected == Double.class)
        || (type == char.class && expected == String.class);
  }

  /** Returns whether every value of the static {@code type} has the same columns. */
  private static boolean isExact(Class<?> type) {
    return Modifier.isFinal(type.getModifiers())
        || type.isEnum()
        || type == Text.class
        || type == BigDecimal.class;
  }

  private static TableSchema nameColumns(List<DataType> key, Stream<DataType> values) {
    return TableSchema.nameColumns(
        Stream.concat(key.stream(), values.flatMap(value -> value.getColumns().stream()))
            .map(type -> new EncodedColumn(type, Encoding.VALUE, false))
            .toList());
  }
}
