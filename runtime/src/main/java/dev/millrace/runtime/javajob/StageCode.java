package dev.millrace.runtime.javajob;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.vector.RecordFactory;
import dev.millrace.runtime.codec.Codec;
import dev.millrace.runtime.codec.CodecGenerator;
import dev.millrace.runtime.codec.TypeResolver;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What is generated on demand, because it depends on a job's sources and on who uses its result.
 */
final class StageCode {
  final JobClass jobClass;
  final ClassCopy<RecordFactory> resultFactory =
      new ClassCopy<>(RecordFactory.class, ResultFactory.class);
  private final boolean mayRetainViews;
  private final Map<Map.Entry<DataType, Encoding>, Codec> codecs = new ConcurrentHashMap<>();
  private final Map<DataType, InputBinding> fileBindings = new ConcurrentHashMap<>();

  StageCode(JobClass jobClass, boolean mayRetainViews) {
    this.jobClass = jobClass;
    this.mayRetainViews = mayRetainViews;
  }

  Codec getCodec(DataType type, Encoding encoding) {
    return codecs.computeIfAbsent(
        Map.entry(type, encoding), _ -> CodecGenerator.generateCodec(type, encoding));
  }

  /** Returns how a split of input files becomes records, or null if the mapper takes lines. */
  @Nullable InputBinding bindFiles(boolean isRightSource) {
    DataType type = jobClass.getInputType(isRightSource);
    return type == null
        ? null
        : fileBindings.computeIfAbsent(type, _ -> InputBinding.bindRecord(type, mayRetainViews));
  }

  DataType resolveResultType(StageSettings stage) {
    String className = stage.getResultClassName().orElse(null);
    if (className == null) {
      return jobClass.valueType();
    }
    try {
      Class<?> resultClass =
          Class.forName(className, false, jobClass.getJavaClass().getClassLoader());
      return TypeResolver.resolveClass(resultClass, "value");
    } catch (ClassNotFoundException e) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB, "Cannot load the result type " + className, e);
    }
  }

  /** Returns the wrapper class of a primitive, and any other class itself. */
  static Class<?> boxClass(Class<?> javaClass) {
    return MethodType.methodType(javaClass).wrap().returnType();
  }
}
