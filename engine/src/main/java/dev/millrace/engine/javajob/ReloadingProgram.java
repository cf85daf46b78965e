package dev.millrace.engine.javajob;

import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A Java job that may have static state. Each job instance finds that state as newly loaded classes
 * would have it: the classes are kept only while their static fields and the JVM's defaults are
 * provably unchanged. One thread at a time may use it.
 */
final class ReloadingProgram implements JobProgram {
  interface LoaderFactory {
    TrackingClassLoader createLoader() throws IOException;
  }

  private record LoadedClasses(
      TrackingClassLoader loader, JavaProgram program, Properties systemProperties) {}

  private final String className;
  private final boolean mayRetainViews;
  private final Map<String, String> parameters;
  private final LoaderFactory loaderFactory;
  private final SideFiles sideFiles;
  private final Properties initialProperties = (Properties) System.getProperties().clone();
  private final boolean hasCombiner;
  private final int sumWidth;
  private @Nullable LoadedClasses loaded;
  private boolean hasReloaded;

  ReloadingProgram(
      LoaderFactory loaderFactory,
      String className,
      boolean mayRetainViews,
      Map<String, String> parameters,
      Path artifactDirectory)
      throws IOException, ClassNotFoundException {
    this.className = className;
    this.mayRetainViews = mayRetainViews;
    this.parameters = parameters;
    this.loaderFactory = loaderFactory;
    sideFiles = new SideFiles(artifactDirectory, className);
    loaded = loadClasses();
    hasCombiner = loaded.program().hasCombiner();
    sumWidth = loaded.program().getSumWidth();
  }

  @Override
  public void map(TaskContext context, InputSource input, RecordSink output) {
    runInstance(program -> program.map(context, input, output));
  }

  @Override
  public void mapToRows(TaskContext context, InputSource input, RowSink output) {
    runInstance(program -> program.mapToRows(context, input, output));
  }

  @Override
  public boolean hasCombiner() {
    return hasCombiner;
  }

  @Override
  public void combine(TaskContext context, SortedRecords input, RecordSink output) {
    runInstance(program -> program.combine(context, input, output));
  }

  @Override
  public void reduce(TaskContext context, SortedRecords input, RowSink output) {
    runInstance(program -> program.reduce(context, input, output));
  }

  @Override
  public int getSumWidth() {
    return sumWidth;
  }

  @Override
  public String describeKey(byte[] key) {
    return getClasses().program().describeKey(key);
  }

  @Override
  public boolean reloadsClasses() {
    return hasReloaded;
  }

  @Override
  public boolean pollFileRead(String name) {
    boolean hasReadJar =
        name.equals(JobSettings.JAR_ARTIFACT_NAME)
            && (loaded == null || loaded.loader().hasRead.getAndSet(false));
    return sideFiles.pollFileRead(name) || hasReadJar;
  }

  @Override
  public void close() {
    discardClasses();
  }

  private void runInstance(Consumer<JavaProgram> call) {
    LoadedClasses classes = getClasses();
    Properties engineProperties = System.getProperties();
    System.setProperties(classes.systemProperties());
    // A failure or a cancellation may have interrupted an initializer, which the JVM never repeats.
    boolean isReusable = false;
    try {
      call.accept(classes.program());
      Optional<String> change = findPossibleChange(classes);
      change.ifPresent(this::reportFirstChange);
      isReusable = change.isEmpty();
    } finally {
      System.setProperties(engineProperties);
      if (!isReusable) {
        discardClasses();
      }
    }
  }

  private Optional<String> findPossibleChange(LoadedClasses classes) {
    // Resetting these is not enough: an initializer that set them has to run for each task.
    return RegionalDefaults.readFromJvm().equals(RegionalDefaults.FOR_JOBS)
            && System.getProperties().equals(initialProperties)
        ? classes.loader().staticState.findPossibleChange()
        : Optional.of("a system property, the default locale or the default time zone");
  }

  private void reportFirstChange(String description) {
    if (!hasReloaded) {
      hasReloaded = true;
      System.err.println(
          "Note: the job may have changed "
              + description
              + ", so its classes are loaded again for each task, which is slower.");
    }
  }

  private LoadedClasses getClasses() {
    if (loaded == null) {
      loaded = JavaProgramLoader.translateFailures(className, this::loadClasses);
    }
    return loaded;
  }

  private LoadedClasses loadClasses() throws IOException, ClassNotFoundException {
    TrackingClassLoader loader = loaderFactory.createLoader();
    var jobProperties = (Properties) initialProperties.clone();
    Properties engineProperties = System.getProperties();
    System.setProperties(jobProperties); // Loading runs the initializers of the job's enums.
    try {
      JobCode code = JavaProgramLoader.loadCode(loader, className, mayRetainViews);
      return new LoadedClasses(loader, new JavaProgram(code, parameters, sideFiles), jobProperties);
    } finally {
      System.setProperties(engineProperties);
    }
  }

  private void discardClasses() {
    if (loaded == null) {
      return;
    }
    try (TrackingClassLoader _ = loaded.loader()) {
      loaded = null;
      sideFiles.retainLookupTables();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot close the job's jar", exception);
    }
  }
}
