package dev.millrace.engine.javajob;

import dev.millrace.api.JobContext.Phase;
import dev.millrace.engine.bytecode.StaticFieldAnalysis.StaticField;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskContext;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.Function;

/** A Java job with its parameters and side files. */
public final class JavaProgram implements JobProgram {
  private static final TimeZone UTC = TimeZone.getTimeZone(ZoneOffset.UTC);

  private final JobCode code;
  private final Map<String, String> parameters;
  private final SideFiles sideFiles;
  private final StaticState staticState;
  private final Closeable resources;

  JavaProgram(
      JobCode code,
      Map<String, String> parameters,
      Path artifactDirectory,
      List<StaticField> mutableFields,
      Closeable resources) {
    this.code = code;
    this.parameters = Map.copyOf(parameters);
    this.sideFiles = new SideFiles(artifactDirectory, code.jobClass.getJavaClass());
    this.staticState = new StaticState(code.jobClass.getJavaClass(), mutableFields);
    this.resources = resources;
  }

  /**
   * Returns the program of a job class that is already loaded.
   *
   * @throws IllegalArgumentException if the class is not a valid job
   */
  public static JavaProgram forClass(
      Class<?> jobClass, Map<String, String> parameters, Path artifactDirectory) {
    return new JavaProgram(
        new JobCode(JobClass.inspect(jobClass), true),
        parameters,
        artifactDirectory,
        List.of(),
        () -> {});
  }

  @Override
  public void map(TaskContext context, InputSource input, RecordSink output) {
    runInstance(
        context, Phase.MAP, instance -> code.mapLoop.createInstance(instance, input, output));
  }

  @Override
  public void mapToRows(TaskContext context, InputSource input, RowSink output) {
    var sink = new RowFormattingSink(code, output);
    map(context, input, sink);
    sink.flushRows();
  }

  @Override
  public boolean hasCombiner() {
    return code.jobClass.hasCombiner();
  }

  @Override
  public void combine(TaskContext context, SortedRecords input, RecordSink output) {
    runInstance(
        context,
        Phase.COMBINE,
        instance -> code.combineLoop.createInstance(instance, input, output));
  }

  @Override
  public void reduce(TaskContext context, SortedRecords input, RowSink output) {
    runInstance(
        context,
        Phase.REDUCE,
        instance ->
            getSumWidth() > 0
                ? new SumLoop(instance, input, output)
                : code.reduceLoop.createInstance(instance, input, output));
  }

  @Override
  public int getSumWidth() {
    return code.jobClass.sumWidth();
  }

  @Override
  public String describeKey(byte[] key) {
    return code.createKeyFormatter().describeColumns(key, 0, key.length);
  }

  @Override
  public void close() {
    try {
      resources.close();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot close the job's jar", exception);
    }
  }

  /** Restores the defaults that user code is promised, which an earlier task may have changed. */
  static void resetProcessDefaults() {
    Locale.setDefault(Locale.ROOT);
    TimeZone.setDefault(UTC);
  }

  private void runInstance(
      TaskContext context, Phase phase, Function<JobInstance, Runnable> loopFactory) {
    resetProcessDefaults();
    Thread thread = Thread.currentThread();
    ClassLoader engineLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(code.jobClass.getJavaClass().getClassLoader());
    try {
      var instance = new JobInstance(code, context, phase, parameters, sideFiles);
      staticState.recordInitialState();
      instance.runLoop(loopFactory.apply(instance));
      staticState.checkUnmodified();
    } finally {
      thread.setContextClassLoader(engineLoader);
    }
  }
}
