package dev.millrace.runtime.javajob;

import dev.millrace.api.GroupBy;
import dev.millrace.api.JoinMapper;
import dev.millrace.api.Lifecycle;
import dev.millrace.api.Line;
import dev.millrace.api.MapOnlyJob;
import dev.millrace.api.Mapper;
import dev.millrace.api.Output;
import dev.millrace.api.Partitioner;
import dev.millrace.api.Reducer;
import dev.millrace.api.SumJob;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.vector.InputColumns;
import dev.millrace.runtime.bytecode.RecordEqualsRewriter;
import dev.millrace.runtime.codec.RecordFactoryGenerator;
import dev.millrace.runtime.codec.TypeResolver;
import dev.millrace.table.pipeline.KeyCheckPartition;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a job's class declares.
 *
 * @param inputType the record that the mapper takes, or null if it takes a {@link Line}
 * @param groupColumnCount the number of leading key columns that form a reduce group
 */
public record JobClass(
    Constructor<?> constructor,
    @Nullable DataType inputType,
    DataType keyType,
    DataType valueType,
    int groupColumnCount,
    Aggregates aggregates,
    boolean hasCombiner) {

  /**
   * Inspects a class without running any of its code.
   *
   * @throws IllegalArgumentException with a message for the user, if it is not a valid job
   */
  public static JobClass inspect(Class<?> type) {
    if (!Mapper.class.isAssignableFrom(type) || Modifier.isAbstract(type.getModifiers())) {
      throw new IllegalArgumentException(
          "it is not a concrete class that implements Job or Mapper");
    }
    DataType keyType = TypeResolver.resolveTypeArgument(type, Mapper.class, 1, "key");
    DataType valueType = TypeResolver.resolveTypeArgument(type, Mapper.class, 2, "value");
    checkReducerTypes(type, keyType, valueType);
    boolean hasCombiner = overridesMethod(type, "combine", Consumer.class);
    checkPartitioner(type);
    if (JoinMapper.class.isAssignableFrom(type)) {
      resolveInputType(type, JoinMapper.class, 1);
    }
    boolean isSumJob = SumJob.class.isAssignableFrom(type);
    if (isSumJob && (hasCombiner || overridesMethod(type, "reduce", Output.class))) {
      throw new IllegalArgumentException(
          "a SumJob cannot override reduce or combine; implement Job instead");
    }
    Aggregates aggregates =
        isSumJob
            ? AggregateResolver.resolveLongSums(valueType)
            : AggregateResolver.resolveAnnotations(valueType);
    if (hasCombiner && !aggregates.isEmpty()) {
      throw new IllegalArgumentException(
          "it overrides combine, but its value declares aggregates, which the engine combines");
    }
    return new JobClass(
        findConstructor(type),
        resolveInputType(type, Mapper.class, 0),
        keyType,
        valueType,
        countGroupColumns(type, keyType),
        aggregates,
        hasCombiner);
  }

  public Class<?> getJavaClass() {
    return constructor.getDeclaringClass();
  }

  /** Returns {@link #inputType}, or the same for the right source of a {@link JoinMapper}. */
  @Nullable DataType getInputType(boolean isRightSource) {
    return isRightSource ? resolveInputType(getJavaClass(), JoinMapper.class, 1) : inputType;
  }

  /**
   * Adds what must be known without loading the class, such as its aggregates and input columns.
   */
  public JobSettings addToSettings(JobSettings settings) {
    boolean isJoin = JoinMapper.class.isAssignableFrom(getJavaClass());
    // Outside a pipeline a join has no sources, and its first task says so.
    int sourceCount = !isJoin ? 1 : new StageSettings(settings).isStage() ? 2 : 0;
    for (int index = 0; index < sourceCount; index++) {
      DataType type = getInputType(index == 1);
      if (type != null && new StageSettings(settings).readsFiles(index)) {
        settings =
            InputColumns.withColumns(
                settings, index, RecordFactoryGenerator.describeField(type).children());
      }
    }
    if (KeyMethods.hasOwnMethod(keyType, RecordEqualsRewriter::declaresEquals)) {
      settings = settings.withValue(KeyCheckPartition.SETTING, "true");
    }
    return aggregates.addToSettings(settings);
  }

  public boolean isMapOnly() {
    return MapOnlyJob.class.isAssignableFrom(getJavaClass())
        || (!hasReduce() && aggregates.isEmpty());
  }

  /** Returns whether the class has a reduce method to call. */
  boolean hasReduce() {
    return Reducer.class.isAssignableFrom(getJavaClass())
        && !SumJob.class.isAssignableFrom(getJavaClass());
  }

  /** Returns whether the job declares no reduce method, so that each row is a key and a value. */
  boolean writesOnlyValues() {
    return !hasReduce()
        || Arrays.stream(getJavaClass().getMethods())
            .anyMatch(
                method ->
                    method.getDeclaringClass() == MapOnlyJob.class
                        && method.getName().equals("reduce"));
  }

  boolean hasFinishMap() {
    return overridesDefault("finishMap", Mapper.class);
  }

  /**
   * Returns false only if the job, in a jar without static state, can notice neither which records
   * share a split nor which keys share a partition.
   */
  boolean mayObserveTasks() {
    for (Class<?> type = getJavaClass(); type != null; type = type.getSuperclass()) {
      if (Arrays.stream(type.getDeclaredFields())
          .anyMatch(field -> !Modifier.isStatic(field.getModifiers()))) {
        return true;
      }
    }
    return hasFinishMap()
        || overridesDefault("setUp", Lifecycle.class)
        || overridesDefault("tearDown", Lifecycle.class)
        || Partitioner.class.isAssignableFrom(getJavaClass());
  }

  private boolean overridesDefault(String name, Class<?> owner) {
    return Arrays.stream(getJavaClass().getMethods())
        .anyMatch(method -> method.getName().equals(name) && method.getDeclaringClass() != owner);
  }

  boolean hasSecondarySort() {
    return groupColumnCount < keyType.getColumns().size();
  }

  private static @Nullable DataType resolveInputType(Class<?> type, Class<?> base, int index) {
    Class<?> inputClass = TypeResolver.findArgumentClass(type, base, index);
    if (inputClass == Line.class) {
      return null;
    }
    if (!inputClass.isRecord()) {
      throw new IllegalArgumentException(
          "a Mapper's input must be Line or a record, but is " + inputClass.getName());
    }
    return TypeResolver.resolveTypeArgument(type, base, index, "input");
  }

  private static void checkReducerTypes(Class<?> type, DataType keyType, DataType valueType) {
    if (!Reducer.class.isAssignableFrom(type)) {
      if (Arrays.stream(type.getMethods()).anyMatch(method -> method.getName().equals("reduce"))) {
        throw new IllegalArgumentException("it declares reduce but does not implement Reducer");
      }
    } else if (!TypeResolver.resolveTypeArgument(type, Reducer.class, 0, "key").equals(keyType)
        || !TypeResolver.resolveTypeArgument(type, Reducer.class, 1, "value").equals(valueType)) {
      throw new IllegalArgumentException(
          "the key and value types of its Reducer differ from those of its Mapper");
    }
  }

  private static Constructor<?> findConstructor(Class<?> type) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructor();
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException exception) {
      throw new IllegalArgumentException("it has no constructor without parameters", exception);
    }
  }

  private static boolean overridesMethod(Class<?> type, String name, Class<?> outputClass) {
    if (!Reducer.class.isAssignableFrom(type)) {
      return false;
    }
    try {
      Class<?> owner =
          type.getMethod(name, Object.class, Iterable.class, outputClass).getDeclaringClass();
      return owner != Reducer.class && owner != SumJob.class;
    } catch (NoSuchMethodException exception) {
      throw new LinkageError("Reducer does not declare " + name, exception);
    }
  }

  private static void checkPartitioner(Class<?> type) {
    for (Method method : type.getMethods()) {
      if (method.getName().equals("getPartition")
          && method.getParameterCount() == 2
          && !Partitioner.class.isAssignableFrom(type)) {
        throw new IllegalArgumentException(
            "it declares getPartition but does not implement Partitioner");
      }
    }
  }

  /** Java inherits an annotation only from a superclass, but allows it on any type. */
  private static void checkUnannotated(Class<?> type, Class<?> jobType) {
    if (type.isAnnotationPresent(GroupBy.class)) {
      throw new IllegalArgumentException(
          "@GroupBy has no effect on %s; move it to %s"
              .formatted(type.getName(), jobType.getName()));
    }
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Class<?> supertype : owner.getInterfaces()) {
        checkUnannotated(supertype, jobType);
      }
    }
  }

  private static int countGroupColumns(Class<?> type, DataType keyType) {
    GroupBy groupBy = type.getAnnotation(GroupBy.class);
    if (groupBy == null) {
      checkUnannotated(keyType.javaClass(), type);
      checkUnannotated(type, type);
      Class<?> outer = type.getEnclosingClass();
      if (outer != null && !Mapper.class.isAssignableFrom(outer)) {
        checkUnannotated(outer, type);
      }
      return keyType.getColumns().size();
    }
    String[] names = groupBy.value();
    List<DataType> components = keyType.components();
    int columnCount = 0;
    for (int index = 0; index < names.length; index++) {
      if (index >= components.size()
          || !components.get(index).name().equals(keyType.name() + "." + names[index])) {
        throw new IllegalArgumentException(
            "@GroupBy must name the leading components of a record key in order, but the component at index "
                + index
                + " is not \""
                + names[index]
                + "\"");
      }
      columnCount += components.get(index).getColumns().size();
    }
    return columnCount;
  }
}
