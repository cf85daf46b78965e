package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HadoopArgumentsTest extends LocalRunFixture {
  @Override
  Outcome runJob(Object... arguments) {
    return runCommand(
        List.of("streaming", "-input", input, "-output", output, "--sequential"), arguments);
  }

  @Test
  void partitionsOnLeadingFieldsWithAnotherSeparator() throws IOException {
    writeInput("a", "7.1.3.x\n7.2.1.y\n7.1.1.z\n7.2.0.w\n");
    List<String> parts =
        computeParts(
            "-D",
            "stream.map.output.field.separator=.",
            "-D",
            "stream.num.map.output.key.fields=3",
            "-D",
            "map.output.key.field.separator=.",
            "-Dmapreduce.partition.keypartitioner.options=-k1,2",
            "-D",
            "mapreduce.job.reduces=12",
            "-D",
            "mapreduce.map.memory.mb=4096",
            "-mapper",
            "/bin/cat",
            "-partitioner",
            "org.apache.hadoop.mapred.lib.KeyFieldBasedPartitioner");
    assertThat(parts)
        .hasSize(12)
        .anyMatch(part -> part.contains("7.1.1\tz\n7.1.3\tx\n"))
        .anyMatch(part -> part.contains("7.2.0\tw\n7.2.1\ty\n"));
  }

  @Test
  void sortsWithTheKeyFieldComparator() throws IOException {
    writeInput("a", "a.9\tx\nb.10\ty\n");
    assertThat(
            computeParts(
                "-Dmapreduce.job.output.key.comparator.class="
                    + "org.apache.hadoop.mapreduce.lib.partition.KeyFieldBasedComparator",
                "-Dmapreduce.map.output.key.field.separator=.",
                "-Dmapreduce.partition.keycomparator.options=-k2,2nr"))
        .containsExactly("b.10\ty\na.9\tx\n");
  }

  @Test
  void commandIsSplitWithoutAShell() throws IOException {
    writeInput("a", "b 1\na 2\n");
    assertThat(computeParts("-mapper", "awk \"{print $1}\"", "-reducer", "NONE"))
        .containsExactly("b\t\na\t\n");
  }

  @Test
  void shipsFilesUnderTheirFragmentsAndSetsVariables() throws IOException {
    writeInput("a", "x\n");
    String files =
        writeFile("m.sh", "echo $(cat - alias) $A $my_b\n")
            + ","
            + writeFile("side", "s")
            + "#alias";
    assertThat(
            computeParts(
                "-files",
                files,
                "-mapper",
                "sh m.sh",
                "-cmdenv",
                "A=1",
                "-D",
                "my.b=2",
                "-numReduceTasks",
                1))
        .containsExactly("x s 1 2\t\n");
  }

  @Test
  void compressesOutputWithHadoopsCodecName() throws IOException {
    writeInput("a", "x\n");
    runJob(
        "-D",
        "mapred.output.compress=true",
        "-D",
        "mapred.output.compression.codec=org.apache.hadoop.io.compress.GzipCodec");
    assertThat(listNames(output)).containsExactly("part-00000.gz");
  }

  @ParameterizedTest
  @CsvSource({
    "-D, textinputformat.record.delimiter=abab",
    "-D, stream.map.output.field.separator=::",
    "-D, stream.non.zero.exit.is.failure=false",
    "-D, mapreduce.job.output.key.comparator.class=com.example.Comparator",
    "-inputformat, org.apache.hadoop.mapred.SequenceFileInputFormat",
    "-partitioner, com.example.Partitioner",
    "-reducer, aggregate",
    "-io, typedbytes",
    "-archives, environment.zip"
  })
  void refusesByNameWhatWouldChangeTheResult(String option, String value) throws IOException {
    writeInput("a", "x\n");
    assertThat(captureError(2, option, value)).contains(option, value);
  }
}
