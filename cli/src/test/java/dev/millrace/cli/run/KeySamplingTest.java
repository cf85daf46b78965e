package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sample of {@code --total-order} fails no mapper that needs a whole file. */
class KeySamplingTest extends LocalRunFixture {
  @BeforeEach
  void writeDocument() throws IOException {
    writeInput(
        "document",
        IntStream.range(100_000, 140_000)
            .mapToObj(key -> key + "\n")
            .collect(Collectors.joining()));
  }

  @Test
  void aStreamingMapperSeesItsWholeSplit() throws IOException {
    assertThat(
            computeParts(
                "--mapper=awk '{ print } END { exit NR != 40000 }'",
                "--reducer=wc -l",
                "--reducers=2",
                "--total-order"))
        .map(String::strip)
        .containsExactly("20000", "20000");
  }

  @Test
  void aJavaMapperIsAbortedBeforeFinishMap() throws IOException {
    Path job =
        writeFile(
            "Document.java",
            """
        import dev.millrace.api.*;
        public class Document implements SumJob<Long, Long> {
          long lineCount;
          public void map(Line line, Emitter<Long, Long> output) {
            lineCount++;
            for (long index = 0; index < 52; index++) output.emit(index / 26, 1L);
          }
          public void finishMap(Emitter<Long, Long> output) {
            if (lineCount != 40_000) throw new IllegalStateException("the file is truncated");
          }
        }
        """);

    assertThat(computeParts(job, "--reducers=2", "--total-order"))
        .containsExactly("0\t1040000\n", "1\t1040000\n");
  }
}
