package dev.millrace.runtime.streaming;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.pipe.CombinerOutput;
import dev.millrace.runtime.pipe.CommandFiles;
import dev.millrace.runtime.pipe.PipeProtocol;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.runtime.streaming.StreamingSettings.Mode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Runs commands that read and write lines, as Hadoop Streaming does. A command is not started for a
 * file or partition without records.
 */
public final class StreamingProgram implements JobProgram {
  private static final int MAX_DISPLAYED_KEY_BYTES = 200;

  private final StreamingSettings settings;
  private final Map<String, String> parameters;
  private final int mapCount;
  private final CommandFiles files;

  /** Creates a program whose commands receive {@code parameters} as environment variables. */
  public StreamingProgram(
      JobSettings jobSettings, Map<String, String> parameters, Path artifactDirectory) {
    settings = StreamingSettings.fromSettings(jobSettings);
    this.parameters = new TreeMap<>(parameters);
    mapCount = jobSettings.getMapCount();
    files = new CommandFiles(jobSettings, artifactDirectory);
  }

  @Override
  public void map(TaskContext context, InputSource input, RecordSink output) {
    runMapper(
        context,
        input,
        new RecordParser(
            settings.mapKey(),
            settings.partitionKey(),
            settings.sortOrder(),
            context.getPartitionCount(),
            output));
  }

  @Override
  public void mapToRows(TaskContext context, InputSource input, RowSink output) {
    runMapper(context, input, new RowCopier(settings, false, output));
  }

  @Override
  public boolean observesEndOfInput() {
    return true;
  }

  @Override
  public boolean hasCombiner() {
    return settings.combiner() != null;
  }

  @Override
  public void combine(TaskContext context, SortedRecords input, RecordSink output) {
    // A combiner writes what it reads: a tab after the key, whatever separated the mapper's fields.
    KeyFields key =
        settings.mapKey().separator() == '\t' ? settings.mapKey() : KeyFields.FIRST_FIELD;
    try (var checkedOutput = new CombinerOutput(context, output, this::describeKey)) {
      runOnSortedRecords(
          context,
          "combiner",
          Objects.requireNonNull(settings.combiner()),
          new ReducerInput(input, key.count(), checkedOutput::addSentKey),
          new RecordParser(
              key, key, settings.sortOrder(), context.getPartitionCount(), checkedOutput));
    }
  }

  @Override
  public void reduce(TaskContext context, SortedRecords input, RowSink output) {
    runOnSortedRecords(
        context,
        "reducer",
        settings.reducer(),
        new ReducerInput(input, 1, _ -> {}),
        new RowCopier(settings, !settings.unsortedOutput(), output));
  }

  @Override
  public Optional<ToIntFunction<byte[]>> findGroupLengthFunction() {
    KeyFields group = settings.partitionKey();
    return !group.equals(settings.mapKey()) && settings.sortOrder().startsWithGroup(group)
        ? Optional.of(key -> settings.sortOrder().measureGroupPrefix(key, group))
        : Optional.empty();
  }

  @Override
  public String describeKey(byte[] key) {
    return formatKey(key, SortOrder.findTextStart(key, 0, key.length), key.length);
  }

  @Override
  public List<String> listRuntimeVersions() {
    return Stream.concat(
            JobProgram.super.listRuntimeVersions().stream(),
            files.getInstalledPrograms().listVersions().stream())
        .toList();
  }

  @Override
  public void close() {
    files.close();
  }

  /** Returns the name under which a property appears in the environment. */
  public static String toVariableName(String name) {
    return name.replaceAll("[^0-9A-Za-z]", "_");
  }

  static String formatKey(byte[] bytes, int start, int end) {
    return new String(bytes, start, Math.min(end - start, MAX_DISPLAYED_KEY_BYTES), UTF_8);
  }

  /**
   * Starts one process for each file by default, because a script may skip its first line or read
   * the file's name from the environment.
   */
  private void runMapper(TaskContext context, InputSource input, LineConsumer output) {
    boolean isIdentity =
        settings.mapper().matches("((/usr)?/bin/)?cat") && !files.containsFile("cat");
    boolean isPerSplit = isIdentity || hasMode(Mode.MAPPER_PER_SPLIT);
    Map<String, String> taskEnvironment = createEnvironment(context, true);
    var lines = new MapperInput(context, input, hasMode(Mode.INPUT_OFFSETS), isPerSplit);
    files.runCommands(
        context,
        runner -> {
          for (InputChunk first = lines.startFile(); first != null; first = lines.startFile()) {
            Map<String, String> environment = new HashMap<>(taskEnvironment);
            if (!isPerSplit) {
              addFileVariables(environment, first, input);
            }
            String description =
                "The mapper '%s', reading %s from offset %d,"
                    .formatted(settings.mapper(), first.path(), first.fileOffset());
            runner.runUserCommand(
                description, settings.mapper(), environment, lines, splitLines(output));
          }
        });
  }

  private static void addFileVariables(
      Map<String, String> environment, InputChunk first, InputSource input) {
    putVariable(environment, "mapreduce_map_input_file", "map_input_file", first.path());
    putVariable(environment, "mapreduce_map_input_start", "map_input_start", first.fileOffset());
    putVariable(
        environment,
        "mapreduce_map_input_length",
        "map_input_length",
        input.getRangeLength(first.path()));
    var header = first.layout().header();
    if (header != null) {
      environment.put("millrace_input_header", new String(header.line(), UTF_8));
    }
  }

  private void runOnSortedRecords(
      TaskContext context, String role, String command, ReducerInput input, LineConsumer output) {
    if (input.hasRecords()) {
      String description = "The " + role + " '" + command + "'";
      Map<String, String> environment = createEnvironment(context, !role.equals("reducer"));
      files.runCommands(
          context,
          runner ->
              runner.runUserCommand(description, command, environment, input, splitLines(output)));
    }
  }

  /** No variable identifies the attempt, so every attempt of a task sees the same values. */
  private Map<String, String> createEnvironment(TaskContext context, boolean isMapTask) {
    Map<String, String> environment = new HashMap<>();
    parameters.forEach(
        (name, value) ->
            environment.put(hasMode(Mode.HADOOP) ? name : toVariableName(name), value));
    String taskId =
        String.format(Locale.ROOT, "0_0000_%s_%06d", isMapTask ? "m" : "r", context.getTaskIndex());
    putVariable(environment, "mapreduce_task_id", "mapred_tip_id", "task_" + taskId);
    putVariable(
        environment, "mapreduce_task_attempt_id", "mapred_task_id", "attempt_" + taskId + "_0");
    putVariable(environment, "mapreduce_job_id", "mapred_job_id", "job_0_0000");
    putVariable(environment, "mapreduce_task_ismap", "mapred_task_is_map", isMapTask);
    putVariable(
        environment, "mapreduce_task_partition", "mapred_task_partition", context.getTaskIndex());
    putVariable(
        environment, "mapreduce_job_reduces", "mapred_reduce_tasks", context.getPartitionCount());
    putVariable(environment, "mapreduce_job_maps", "mapred_map_tasks", mapCount);
    return environment;
  }

  private PipeProtocol.Consumer splitLines(LineConsumer output) {
    return hasMode(Mode.HADOOP) ? new CarriageReturnSplitter(output) : output;
  }

  private boolean hasMode(Mode mode) {
    return settings.modes().contains(mode);
  }

  private static void putVariable(
      Map<String, String> environment, String name, String hadoop1Name, Object value) {
    environment.put(name, value.toString());
    environment.put(hadoop1Name, value.toString());
  }
}
