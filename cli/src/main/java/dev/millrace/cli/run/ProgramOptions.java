package dev.millrace.cli.run;

import dev.millrace.cli.compile.CompiledJob;
import dev.millrace.cli.compile.JobCompileException;
import dev.millrace.cli.compile.JobCompiler;
import dev.millrace.cli.submit.DataOptions;
import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.submit.PreparedProgram;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.format.record.JobSettings;
import dev.millrace.protocol.config.UserPaths;
import dev.millrace.runtime.output.OutputFormat;
import dev.millrace.runtime.python.PythonProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that define a job's program: its code, files, parameters and formats. */
public final class ProgramOptions {
  @Parameters(arity = "0..1", paramLabel = "JOB", description = "A .java, .jar or .py file.")
  private @Nullable Path jobFile;

  @Option(
      names = "--class",
      paramLabel = "NAME",
      description = "The job's class, if the file holds several.")
  private @Nullable String className;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "A job parameter; an environment variable for a streaming job.")
  private Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--file",
      paramLabel = "URI",
      description =
          "A script or side file to ship to the workers: a local path or an hdfs: or s3: URI.")
  private List<String> sideFiles = new ArrayList<>();

  @Option(
      names = "--jars",
      paramLabel = "JAR",
      arity = "1..*",
      split = ",",
      description = "Libraries of a Java job: local paths or hdfs: or s3: URIs.")
  private List<String> jars = new ArrayList<>();

  @Option(
      names = "--archive",
      paramLabel = "URI[#NAME]",
      description = "A zip or tar file that a Python or streaming job sees as the directory NAME.")
  private List<String> archives = new ArrayList<>();

  @Option(
      names = "--python",
      paramLabel = "PATH",
      description =
          "A Python job's interpreter on the workers, or in an archive. Default: python3.")
  private @Nullable String interpreter;

  @Mixin private final InputFileOptions inputFiles = new InputFileOptions();

  @Mixin private final OutputFileOptions outputFiles = new OutputFileOptions();

  @ArgGroup(exclusive = false, validate = false, heading = "%nStreaming jobs, instead of JOB:%n")
  private @Nullable CommandOptions commands;

  /** Known once the program has been prepared. */
  private boolean hasReduce = true;

  /** Validates the program and compiles it into {@code workDirectory}. */
  public PreparedProgram prepareProgram(Path workDirectory) throws IOException {
    var files = new ShippedFiles(workDirectory);
    sideFiles.forEach(uri -> files.addFile(files.fetchFile("--file", uri)));
    boolean isJavaJob = jobFile != null && !isPythonJob();
    requireJobKind("--jars", jars.isEmpty() || isJavaJob, "Java");
    requireJobKind("--archive", archives.isEmpty() || !isJavaJob, "Python or streaming");
    requireJobKind("--python", interpreter == null || isPythonJob(), "Python");
    archives.forEach(archive -> files.addArchive("--archive", archive));
    if (jobFile == null && commands != null && className == null) {
      return createProgram("streaming", commands.createSettings().toSettings(), files);
    }
    if (jobFile == null || commands != null) {
      throw new CommandException(
          ExitCode.USAGE,
          "name either a job file, before --input, or the --mapper and --reducer of a streaming job");
    }
    return isPythonJob()
        ? preparePythonJob(jobFile, files)
        : prepareJavaJob(jobFile, files, workDirectory);
  }

  /** Prepares the program and combines it with {@code data}. */
  JobDefinition defineJob(DataOptions data, Path workDirectory) throws IOException {
    if (data.hasTableOutput()) {
      outputFiles.defaultFormat = OutputFormat.PARQUET;
    }
    JobDefinition job = data.defineJob(prepareProgram(workDirectory));
    if (commands != null && job.maxBadRecords() > 0) {
      throw new CommandException(
          ExitCode.USAGE,
          "--max-bad-records needs a Java or Python job: a failed --mapper command does not say"
              + " which record it rejected");
    }
    // In Python, a missing reduce is as likely a misspelling as a map-only job.
    if (!hasReduce && isPythonJob() && !Objects.equals(job.reducerCount(), 0)) {
      throw new CommandException(
          ExitCode.USAGE,
          jobFile + " must define reduce(key, values); for a map-only job, pass --reducers 0");
    }
    return !hasReduce && job.reducerCount() == null
        ? new JobDefinition(
            job.program(),
            job.inputUris(),
            job.outputUri(),
            0,
            job.splitBytes(),
            job.maxBadRecords())
        : job;
  }

  private boolean isPythonJob() {
    return jobFile != null && jobFile.toString().endsWith(".py");
  }

  private PreparedProgram preparePythonJob(Path source, ShippedFiles files) {
    files.addFile(source);
    requireJobKind("--class", className == null, "Java");
    String command = resolveInterpreter(files);
    PythonJobFile functions = PythonJobFile.inspectFile(source, command);
    hasReduce = functions.hasReducePhase();
    String name = source.getFileName().toString();
    JobSettings settings = functions.settings();
    return createProgram(
        name,
        interpreter == null ? settings : PythonProgram.addInterpreter(settings, command),
        files);
  }

  /** Makes a relative path absolute, unless it leads into a shipped archive. */
  private String resolveInterpreter(ShippedFiles files) {
    if (interpreter == null) {
      return PythonProgram.DEFAULT_INTERPRETER;
    }
    if (interpreter.isBlank()) {
      throw new CommandException(ExitCode.USAGE, "--python must not be empty");
    }
    Path path = Path.of(UserPaths.expandHome(interpreter)).normalize();
    boolean isShipped = !path.isAbsolute() && files.containsName(path.getName(0).toString());
    return isShipped || !interpreter.contains("/") ? interpreter : path.toAbsolutePath().toString();
  }

  private static void requireJobKind(String option, boolean isValid, String jobKind) {
    if (!isValid) {
      throw new CommandException(ExitCode.USAGE, option + " applies only to a " + jobKind + " job");
    }
  }

  private PreparedProgram prepareJavaJob(Path source, ShippedFiles files, Path workDirectory)
      throws IOException {
    CompiledJob compiled;
    List<Path> libraries = jars.stream().map(uri -> files.fetchFile("--jars", uri)).toList();
    try {
      libraries = JobCompiler.resolveLibraries(source, libraries);
      compiled = JobCompiler.compileJob(source, className, libraries);
    } catch (JobCompileException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
    hasReduce = !compiled.isMapOnly();
    compiled.warnings().forEach(warning -> System.err.println("Warning: " + warning));
    files.addFile(
        Files.write(workDirectory.resolve(JobSettings.JAR_ARTIFACT_NAME), compiled.jar()));
    String name = compiled.className().substring(compiled.className().lastIndexOf('.') + 1);
    JobSettings settings = compiled.settings().withLibraryNames(files.addLibraries(libraries));
    return createProgram(name, settings, files);
  }

  private PreparedProgram createProgram(String name, JobSettings settings, ShippedFiles files) {

    return new PreparedProgram(
        name,
        outputFiles.addToSettings(files.addToSettings(inputFiles.addToSettings(settings))).values(),
        parameters,
        files.toArtifacts(commands != null));
  }
}
