package dev.millrace.runtime.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Emitter;
import dev.millrace.api.JobContext;
import dev.millrace.api.JoinMapper;
import dev.millrace.api.Lookup;
import dev.millrace.api.Mapper;
import dev.millrace.api.Output;
import dev.millrace.api.Reducer;
import dev.millrace.api.SideFile;
import dev.millrace.api.Text;
import dev.millrace.format.encoding.EncodedColumn;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.program.JobParameters;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One instance of the user's class, its life cycle, and the context that it sees. */
final class JobInstance implements JobContext {
  final JobCode code;
  final TaskContext context;
  final TaskGuard guard;
  final Counters counters;
  final Mapper<Object, Object, Object> job;
  private final Phase phase;
  private final JobParameters parameters;
  final SideFiles sideFiles;
  private final Set<Map.Entry<String, Class<?>>> sharedLoads = ConcurrentHashMap.newKeySet();

  @SuppressWarnings("unchecked") // The codecs check the classes of keys and values.
  JobInstance(
      JobCode code,
      TaskContext context,
      Phase phase,
      JobParameters parameters,
      SideFiles sideFiles) {
    this.code = code;
    this.context = context;
    this.phase = phase;
    this.parameters = parameters;
    this.sideFiles = sideFiles;
    this.guard = new TaskGuard(context);
    this.counters = new Counters(guard);
    try {
      Class<?> jobClass = code.jobClass.getJavaClass();
      if (jobClass.getClassLoader() instanceof ClassPathLoader loader) {
        loader.staticState.initializeJobClass(jobClass);
      }
      this.job = (Mapper<Object, Object, Object>) code.jobClass.constructor().newInstance();
    } catch (InvocationTargetException exception) {
      throw guard.toFailure(
          "The job's constructor failed", Objects.requireNonNull(exception.getCause()));
    } catch (ReflectiveOperationException | Error thrown) {
      throw guard.toFailure("The job's class failed to initialize", thrown);
    }
  }

  /** Returns the job, or for a split of a join's right source a mapper that calls mapRight. */
  @SuppressWarnings("unchecked") // JobClass has resolved the right input's type.
  Mapper<Object, Object, Object> getMapper() {
    if (job instanceof JoinMapper<?, ?, ?, ?> && !context.getStage().isStage()) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB, "A JoinMapper runs only as a stage of a Pipeline");
    }
    return context.getStage().isRightSource(context.getTaskIndex())
        ? new RightMapper((JoinMapper<Object, Object, Object, Object>) job)
        : job;
  }

  private record RightMapper(JoinMapper<Object, Object, Object, Object> join)
      implements Mapper<Object, Object, Object> {
    @Override
    public void map(Object input, Emitter<Object, Object> output) throws Exception {
      join.mapRight(input, output);
    }

    @Override
    public void finishMap(Emitter<Object, Object> output) throws Exception {
      join.finishMap(output);
    }
  }

  /** Returns the job, or for a mapper without a reducer one that writes each value as a row. */
  @SuppressWarnings("unchecked") // JobClass has compared the reducer's types with the mapper's.
  Reducer<Object, Object> getReducer() {
    return job instanceof Reducer<?, ?> ? (Reducer<Object, Object>) job : JobInstance::writeValues;
  }

  /** Returns the columns that reduce writes after the key, if the job's jar shows them. */
  Optional<List<EncodedColumn>> findWrittenColumns() {
    return JobLoading.translateFailures(
        code.jobClass.getJavaClass().getName(),
        () -> JobRows.analyzeJar(code.jobClass, sideFiles.getJobJar()).findWrittenColumns());
  }

  private static void writeValues(Object key, Iterable<Object> values, Output output) {
    for (Object value : values) {
      if (value == null) {
        output.write();
      } else {
        output.write(value);
      }
    }
  }

  /** Runs {@code loop} between the job's setUp and tearDown. */
  void runLoop(Runnable loop) {
    try {
      job.setUp(this);
    } catch (Throwable thrown) {
      throw guard.toFailure("setUp failed", thrown);
    }
    try {
      guard.throwIfFailed();
      loop.run();
    } catch (RuntimeException | Error failure) {
      guard.recordFailure(failure);
    }
    guard.revokeAccess();
    try {
      job.tearDown();
    } catch (Throwable thrown) {
      throw guard.toFailure("tearDown failed", thrown);
    }
    guard.throwIfFailed();
    // User code may have caught the interrupt of a cancellation and returned early.
    context.checkCancelled();
    sideFiles.discardChangedFiles();
    counters.addTo(context);
  }

  @Override
  public Phase getPhase() {
    return phase;
  }

  @Override
  public int getTaskIndex() {
    return context.getTaskIndex();
  }

  @Override
  public String getParameter(String name) {
    String value = parameters.readValue(name);
    if (value == null) {
      throw guard.failTask(
          TaskFailure.Kind.INVALID_JOB, "The job needs --param " + name + "=VALUE");
    }
    return value;
  }

  @Override
  public String getParameter(String name, String defaultValue) {
    String value = parameters.readValue(name);
    return value != null ? value : defaultValue;
  }

  @Override
  public Counter getCounter(String name) {
    return counters.getCounter(name);
  }

  @Override
  public <T> T loadSideFile(String name, SideFile.Parser<T> parser) {
    if (!sideFiles.containsFile(name)) {
      throw guard.failTask(
          TaskFailure.Kind.INVALID_JOB,
          "The job needs the side file " + name + "; pass it with --file");
    }
    if (SideFiles.sharesMutableResult(parser)
        && !sharedLoads.add(Map.entry(name, parser.getClass()))) {
      throw guard.failTask(
          TaskFailure.Kind.INVALID_JOB,
          "The job called loadSideFile twice for "
              + name
              + " with one parser, and may expect one object or two. Call it once in setUp, and"
              + " store the result, or a copy of it, in a field");
    }
    try {
      return sideFiles.loadFile(name, parser);
    } catch (Exception exception) {
      throw guard.recordFailure(guard.toFailure("Cannot parse side file " + name, exception));
    }
  }

  @Override
  public Map<Text, Text> loadLookupTable(String name) {
    return loadSideFile(name, SideFiles.LOOKUP_TABLE_PARSER);
  }

  @Override
  public <K, V> Lookup<K, V> loadLookup(String stageName, Class<K> keyType, Class<V> resultType) {
    try {
      guard.suspendInterrupt();
      var lookup =
          new StageLookup<>(guard, code.stageCode, sideFiles, stageName, keyType, resultType);
      guard.resumeInterrupt();
      return lookup;
    } catch (TaskFailure failure) {
      throw guard.recordFailure(failure);
    }
  }
}
