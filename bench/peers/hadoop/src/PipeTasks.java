import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskInputOutputContext;
import org.apache.hadoop.util.LineReader;
import org.apache.hadoop.util.UTF8ByteArrayUtils;

/**
 * Hadoop tasks that pipe lines through the rollup scripts in {@code -Dpeers.scripts}. They stand in
 * for Hadoop Streaming, with its buffer sizes and its one output thread, but are not that product.
 */
public final class PipeTasks {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int KEY_FIELD_COUNT = 2;

  private interface InputWriter {
    void writeInput(OutputStream stdin) throws IOException, InterruptedException;
  }

  public static final class ScriptMapper extends Mapper<LongWritable, Text, Text, Text> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
      runScript(
          "rollup_mapper.py",
          context,
          stdin -> {
            while (context.nextKeyValue()) {
              writeText(stdin, context.getCurrentValue(), '\n');
            }
          });
    }
  }

  public static final class ScriptReducer extends Reducer<Text, Text, Text, Text> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
      runScript(
          "rollup_reducer.py",
          context,
          stdin -> {
            while (context.nextKey()) {
              for (Text value : context.getValues()) {
                writeText(stdin, context.getCurrentKey(), '\t');
                writeText(stdin, value, '\n');
              }
            }
          });
    }
  }

  private static void writeText(OutputStream stdin, Text text, char terminator) throws IOException {
    stdin.write(text.getBytes(), 0, text.getLength());
    stdin.write(terminator);
  }

  private static void runScript(
      String name, TaskInputOutputContext<?, ?, Text, Text> context, InputWriter writer)
      throws IOException, InterruptedException {
    String script = context.getConfiguration().get("peers.scripts") + "/" + name;
    Process process = new ProcessBuilder("python3", script).redirectError(Redirect.INHERIT).start();
    FutureTask<Integer> exitStatus = new FutureTask<>(() -> collectOutput(process, context));
    new Thread(exitStatus).start();
    try (var stdin = new BufferedOutputStream(process.getOutputStream(), BUFFER_BYTES)) {
      writer.writeInput(stdin);
    }
    try {
      if (exitStatus.get() != 0) {
        throw new IOException(script + " exited with status " + exitStatus.get());
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  private static int collectOutput(
      Process process, TaskInputOutputContext<?, ?, Text, Text> context)
      throws IOException, InterruptedException {
    var line = new Text();
    var key = new Text();
    var value = new Text();
    try (var reader = new LineReader(process.getInputStream(), BUFFER_BYTES)) {
      while (reader.readLine(line) > 0) {
        int keyEnd =
            UTF8ByteArrayUtils.findNthByte(
                line.getBytes(), 0, line.getLength(), (byte) '\t', KEY_FIELD_COUNT);
        key.set(line.getBytes(), 0, keyEnd);
        value.set(line.getBytes(), keyEnd + 1, line.getLength() - keyEnd - 1);
        context.write(key, value);
      }
    }
    return process.waitFor();
  }
}
