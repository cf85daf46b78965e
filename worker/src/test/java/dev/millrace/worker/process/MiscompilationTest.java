package dev.millrace.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.worker.core.ExecutorSize;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The options of each JVM must prevent the fault that {@link MiscompiledProgram} provokes. */
final class MiscompilationTest {
  @ParameterizedTest
  @ValueSource(ints = {2200, 2400})
  void executorCompilesCorrectly(int longStringCount) throws Exception {
    // The inlining directives and thresholds would hide the fault, but only from this program.
    assertProgramSucceeds(
        ExecutorJvmOptions.createOptions(new ExecutorSize(1L << 28, 1)).stream()
            .filter(option -> option.matches("-XX:[+-].*"))
            .toList(),
        longStringCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {2200, 2400})
  void nodesAndClientsCompileCorrectly(int longStringCount) throws Exception {
    assertProgramSucceeds(
        List.of("@../cli/src/main/distribution/conf/jvm-common.options"), longStringCount);
  }

  private static void assertProgramSucceeds(List<String> options, int longStringCount)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(List.of("-Xbatch", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(MiscompiledProgram.class.getName(), Integer.toString(longStringCount)));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
