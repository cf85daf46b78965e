package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.LoaderBoundServices;
import dev.millrace.engine.program.Aggregates;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.JobParameters;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A Java job that may have static state. Each job instance finds the static fields of the job's own
 * classes as newly loaded classes have them: those classes are kept only while the fields are
 * provably unchanged. Libraries are kept unless those classes initialize them. One thread at a time
 * may use it.
 */
final class ReloadingProgram implements JobProgram {
  private final JobClassPath classPath;
  private final String className;
  private final boolean mayRetainViews;
  private final JobParameters parameters;
  private final SideFiles sideFiles;
  private final boolean hasCombiner;
  private final Aggregates aggregates;

  private LibraryClassLoader libraries;
  private Properties jobProperties;
  private @Nullable JavaProgram loadedProgram;
  private boolean hasUsedLibraries;
  private boolean hasReloaded;

  /** Takes ownership of {@code classPath}. */
  ReloadingProgram(
      JobClassPath classPath,
      String className,
      boolean mayRetainViews,
      Map<String, String> parameters,
      Path artifactDirectory)
      throws ClassNotFoundException {
    this.classPath = classPath;
    this.className = className;
    jobProperties = classPath.copyInitialProperties();
    this.mayRetainViews = mayRetainViews;
    this.parameters = new JobParameters(parameters);
    sideFiles = new SideFiles(artifactDirectory);
    libraries = new LibraryClassLoader(classPath);
    JavaProgram program;
    try {
      program = loadProgram();
    } catch (ClassNotFoundException | RuntimeException | Error thrown) {
      close();
      throw thrown;
    }
    loadedProgram = program;
    hasCombiner = program.hasCombiner();
    aggregates = program.getAggregates();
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
  public boolean observesEndOfInput() {
    return getProgram().observesEndOfInput();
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
  public Aggregates getAggregates() {
    return aggregates;
  }

  @Override
  public Optional<ToIntFunction<byte[]>> findGroupLengthFunction() {
    return getProgram().findGroupLengthFunction();
  }

  @Override
  public String describeKey(byte[] key) {
    return getProgram().describeKey(key);
  }

  @Override
  public boolean reloadsClasses() {
    return hasReloaded;
  }

  @Override
  public boolean pollFileRead(String name) {
    boolean hasReadJar = classPath.pollJarRead(name);
    return sideFiles.pollFileRead(name) || hasReadJar;
  }

  @Override
  public List<String> listUnreadParameters() {
    return parameters.listUnreadNames();
  }

  @Override
  public void close() {
    libraries.close();
    classPath.close();
  }

  private void runInstance(Consumer<JavaProgram> call) {
    JavaProgram program = getProgram();
    Properties engineProperties = System.getProperties();
    System.setProperties(jobProperties);
    try {
      call.accept(program);
      discardChangedClasses();
    } catch (RuntimeException | Error thrown) {
      // It may have interrupted an initializer, which the JVM never repeats.
      discardAllClasses();
      throw thrown;
    } finally {
      RegionalDefaults.FOR_JOBS.applyToJvm();
      System.setProperties(engineProperties);
    }
  }

  private void discardChangedClasses() {
    jobProperties = System.getProperties();
    // Resetting these is not enough: an initializer that set or read them has to run again.
    if (classPath.hasChangedDefaults()) {
      reportFirstChange(StaticState.DEFAULTS_DESCRIPTION);
      discardAllClasses();
      return;
    }
    StaticState state = libraries.getTaskLoader().staticState;
    Optional<String> change = state.findPossibleChange();
    List<String> libraryUsers = state.listLazyLibraryUsers();
    if (change.isPresent()) {
      reportFirstChange(change.get());
      if (!libraries.mayHoldExclusiveResource() && state.hasInitializedLibrary()) {
        discardAllClasses();
      } else {
        discardOwnClasses();
      }
    } else if (!libraryUsers.isEmpty() && !libraries.mayHoldExclusiveResource()) {
      reportFirstChange("a library that the initializer of " + libraryUsers.getFirst() + " uses");
      discardAllClasses();
    }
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

  private JavaProgram getProgram() {
    if (loadedProgram == null) {
      loadedProgram = JavaProgramLoader.translateFailures(className, this::reloadProgram);
    }
    return loadedProgram;
  }

  private JavaProgram reloadProgram() throws ClassNotFoundException {
    if (hasUsedLibraries) {
      try {
        return loadProgram();
      } catch (LinkageError _) {
        // A library may refuse to let an initializer register the same name for a second time.
        discardAllClasses();
      }
    }
    return loadProgram();
  }

  private JavaProgram loadProgram() throws ClassNotFoundException {
    Properties engineProperties = System.getProperties();
    System.setProperties(jobProperties); // Loading runs initializers.
    try {
      JobCode code =
          JavaProgramLoader.loadCode(
              libraries.getTaskLoader(), className, hasUsedLibraries, mayRetainViews);
      return new JavaProgram(code, parameters, sideFiles);
    } finally {
      System.setProperties(engineProperties);
    }
  }

  private void discardOwnClasses() {
    loadedProgram = null;
    sideFiles.retainLookupTables();
    hasUsedLibraries = true;
    if (!libraries.tryReplaceTaskLoader()) {
      discardAllClasses();
    }
  }

  private void discardAllClasses() {
    loadedProgram = null;
    sideFiles.retainLookupTables();
    hasUsedLibraries = false;
    libraries.close();
    LoaderBoundServices.deregisterDrivers(libraries);
    libraries = new LibraryClassLoader(classPath);
    jobProperties = classPath.copyInitialProperties();
  }
}
