package dev.millrace.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.Emitter;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.Mapper;
import dev.millrace.runtime.javajob.JavaProgramLoader;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.runtime.task.TaskFixture.MapOutput;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares jobs of random record types with plain Java. The system property {@code
 * millrace.schemaCount} runs more of them.
 */
public class RandomSchemaTest {
  private static final int SCHEMA_COUNT = Integer.getInteger("millrace.schemaCount", 28);
  private static final int ROW_COUNT = 3000;
  private static final int MAP_COUNT = 2;
  private static final int BAD_ROW_INTERVAL = 97;

  @TempDir static Path directory;

  /** Emits the record that a line's number selects, and then rejects some lines. */
  public abstract static class RandomMapper<K, V> implements Mapper<Line, K, V> {
    private final RandomSchema schema;
    private final Class<K> keyClass;
    private final Class<V> valueClass;
    private int mapIndex;

    protected RandomMapper(int seed, Class<K> keyClass, Class<V> valueClass) {
      this.schema = RandomSchema.generateSchema(seed);
      this.keyClass = keyClass;
      this.valueClass = valueClass;
    }

    @Override
    public void setUp(JobContext context) {
      mapIndex = context.getTaskIndex();
    }

    @Override
    public void map(Line line, Emitter<K, V> output) {
      List<Object> row = schema.generateRow(mapIndex, line.getField(0).parseInt());
      int keyCount = schema.keyTypes().size();
      output.emit(
          createRecord(keyClass, row.subList(0, keyCount)),
          createRecord(valueClass, row.subList(keyCount, row.size())));
      line.getField(1).parseInt();
    }

    private static <T> T createRecord(Class<T> type, List<Object> components) {
      try {
        return type.cast(type.getConstructors()[0].newInstance(components.toArray()));
      } catch (ReflectiveOperationException exception) {
        throw new LinkageError("cannot create " + type, exception);
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, SCHEMA_COUNT);
  }

  @BeforeAll
  static void writeJobsAndInput() throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", System.getProperty("java.class.path")));
    for (int seed = 0; seed < SCHEMA_COUNT; seed++) {
      Path source = directory.resolve("Job" + seed + ".java");
      Files.writeString(source, RandomSchema.generateSchema(seed).generateSource());
      arguments.add(source.toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    Files.write(
        directory.resolve("input.txt"),
        IntStream.range(0, ROW_COUNT).mapToObj(row -> row + (isBad(row) ? "\tx" : "\t0")).toList());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rowsEqualThoseOfPlainJava(int seed) throws Exception {
    var worker = createWorker(seed % 3 == 0 ? 64 << 10 : 1 << 20);
    var largeWorker = createWorker(32 << 20);
    try (var loader =
            new URLClassLoader(new URL[] {directory.toUri().toURL()}, getClass().getClassLoader());
        JobProgram program =
            JavaProgramLoader.wrapClass(loader.loadClass("Job" + seed), directory)) {
      List<MapOutput> outputs = new ArrayList<>();
      for (int mapIndex = 0; mapIndex < MAP_COUNT; mapIndex++) {
        outputs.add(worker.runMap(program, mapIndex));
        assertThat(outputs.getLast().summary().digest())
            .isEqualTo(largeWorker.runMap(program, mapIndex).summary().digest());
      }
      worker.runReduce(program, 0, outputs);
    }
    assertThat(Files.readAllLines(worker.directory.resolve("attempt-" + MAP_COUNT)))
        .isEqualTo(computeExpectedRows(RandomSchema.generateSchema(seed)));
    assertThat(worker.memory.getReservedBytes()).isZero();
  }

  private static TaskFixture createWorker(long memoryBytes) throws IOException {
    var worker = new TaskFixture(directory, memoryBytes);
    InputFile file =
        InputLister.pinInputs(
                worker.storage, List.of(StoragePath.of(directory.resolve("input.txt"))))
            .files()
            .getFirst();
    worker.split = new InputSplit(List.of(new InputSplit.Range(file, 0, file.length())));
    worker.maxBadRecords = ROW_COUNT;
    return worker;
  }

  private static List<String> computeExpectedRows(RandomSchema schema) {
    List<List<Object>> rows = new ArrayList<>();
    for (int mapIndex = 0; mapIndex < MAP_COUNT; mapIndex++) {
      for (int row = 0; row < ROW_COUNT; row++) {
        if (!isBad(row)) {
          rows.add(schema.generateRow(mapIndex, row));
        }
      }
    }
    return schema.computeExpectedRows(rows);
  }

  private static boolean isBad(int row) {
    return row % BAD_ROW_INTERVAL == BAD_ROW_INTERVAL - 1;
  }
}
