package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.Line;
import dev.millrace.cli.support.Distribution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A class that was compiled against the Job of 0.1.0 has no bridge for {@code Mapper.map}. */
class ReleasedJarTest extends LocalRunFixture {
  private static final String RELEASED_INTERFACE =
      """
      package dev.millrace.api;
      import java.util.function.Consumer;
      public interface Job<K, V> {
        void map(Line line, Emitter<K, V> output) throws Exception;
        void reduce(K key, Iterable<V> values, Output output) throws Exception;
        default void combine(K key, Iterable<V> values, Consumer<V> output) throws Exception {}
        default void setUp(JobContext context) throws Exception {}
        default void finishMap(Emitter<K, V> output) throws Exception {}
        default void tearDown() throws Exception {}
      }
      """;

  private static final String JOB =
      """
      import dev.millrace.api.*;
      import java.util.function.Consumer;
      public class Released implements Job<String, String> {
        private String phase;
        public void setUp(JobContext context) throws Exception {
          Job.super.setUp(context);
          phase = context.getPhase().name();
        }
        public void map(Line line, Emitter<String, String> output) {
          output.emit("key", line.toString());
        }
        public void finishMap(Emitter<String, String> output) throws Exception {
          Job.super.finishMap(output);
          output.emit("key", phase);
        }
        public void combine(String key, Iterable<String> values, Consumer<String> output)
            throws Exception {
          Job.super.combine(key, values, output);
          output.accept(phase);
        }
        public void reduce(String key, Iterable<String> values, Output output) {
          output.write(String.join(",", values), phase);
        }
      }
      """;

  @Test
  void jarCompiledAgainstTheFirstReleaseRuns() throws IOException {
    Path classes = directory.resolve("classes");
    Path jar = directory.resolve("released.jar");
    runTool(
        "javac",
        "-cp",
        Distribution.findClassPathEntry(Line.class),
        "-d",
        classes,
        writeFile("Job.java", RELEASED_INTERFACE),
        writeFile("Released.java", JOB));
    runTool("jar", "-cf", jar, "-C", classes, "Released.class");
    writeInput("lines", "a\nb\n");

    assertThat(computeParts(jar)).containsExactly("key\ta,b,MAP,COMBINE\tREDUCE\n");
  }

  private static void runTool(String name, Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
        .isZero();
  }
}
