package dev.millrace.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.vector.InputSource;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.PinnedFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.manifest.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteInputTest {
  private static final InputFile INPUT =
      new InputFile(StoragePath.parse("hdfs://localhost/input"), "1", 2, 0);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void mapWaitsForTheCheckAfterReading(int partitionCount) throws IOException {
    var worker = new TaskFixture(directory, 1 << 20);
    worker.partitionCount = partitionCount;
    worker.split = new InputSplit(List.of(new InputSplit.Range(INPUT, 0, INPUT.length())));
    worker.storage = createStorageThatLosesInput();
    var program =
        new ScriptedProgram(List.of()) {
          @Override
          public void map(TaskContext context, InputSource input, RecordSink output) {
            readInput(input);
          }

          @Override
          public void mapToRows(TaskContext context, InputSource input, RowSink output) {
            readInput(input);
          }
        };

    assertThatThrownBy(() -> worker.runMap(program, 0))
        .hasFieldOrPropertyWithValue("kind", TaskFailure.Kind.INPUT_CHANGED);
    assertThat(worker.directory).isEmptyDirectory();
  }

  private static void readInput(InputSource input) {
    assertThat(input.readChunk()).isNotNull();
    assertThat(input.readChunk()).isNull();
  }

  /** Serves {@link #INPUT}, and then reports after a delay that it does not exist. */
  private static FileSystem createStorageThatLosesInput() {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments[0].equals(INPUT)) {
            return (PinnedFile) _ -> new ByteArrayInputStream(new byte[] {'a', '\n'});
          }
          if (method.getName().equals("requireAllServers")) {
            return null; // No server is down, so the absence is real.
          }
          if (arguments[0].equals(INPUT.path())) {
            Thread.sleep(300);
            return Optional.empty();
          }
          return method.invoke(TaskFixture.LOCAL_STORAGE, arguments);
        };
    return (FileSystem)
        Proxy.newProxyInstance(
            FileSystem.class.getClassLoader(), new Class<?>[] {FileSystem.class}, handler);
  }
}
