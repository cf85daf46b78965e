package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys whose own {@code compareTo} or {@code equals} agrees, or not, with their components. */
class KeyMethodsTest extends LocalRunFixture {
  private static final String IMPORTS =
      "import dev.millrace.api.*; import java.math.*; import java.time.*; import java.util.*;\n";

  private Path writeJob(String annotation, String records, String key) throws IOException {
    return writeFile(
        "Totals.java",
        IMPORTS
            + """
            %s public class Totals implements SumJob<Totals.Key, Long> {
              %s
              public void map(Line line, Emitter<Key, Long> output) {
                String text = line.toString();
                output.emit(%s, 1L);
              }
            }
            """
                .formatted(annotation, records, key));
  }

  private Path writeComparableJob(String components, String comparison, String arguments)
      throws IOException {
    return writeJob(
        "",
        "record Key(%s) implements Comparable<Key> { public int compareTo(Key other) { return %s; } }"
            .formatted(components, comparison),
        "new Key(" + arguments + ")");
  }

  /** The input has one key, so only its variants can show that other partitions may repeat it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String a           | a.strip().compareTo(other.a.strip())                       | text + " "
          Text a             | a.toString().compareToIgnoreCase(other.a.toString())       | Text.of("Acme")
          String a           | Long.compare(Long.parseLong(a), Long.parseLong(other.a))   | "007"
          String a           | a.replace("-", "").compareTo(other.a.replace("-", ""))     | "a-b"
          String a           | a.toUpperCase().compareTo(other.a.toUpperCase())           | "straße"
          String a, long b   | a.compareTo(other.a)                                       | text, 5
          long a             | Long.compare(a / 3600, other.a / 3600)                     | 3601
          Instant a          | Long.compare(a.getEpochSecond(), other.a.getEpochSecond()) | Instant.ofEpochMilli(1500)
          List<String> a     | new TreeSet<>(a).toString().compareTo(new TreeSet<>(other.a).toString()) | List.of("y", "x")
          """)
  void lenientCompareToFailsAJobWithSeveralReducers(
      String components, String comparison, String arguments) throws IOException {
    writeInput("a", "x\n");
    Path job = writeComparableJob(components, comparison, arguments);
    assertThat(captureError(1, job, "--reducers", 2)).contains("Key.compareTo treats key");
    assertThat(computeParts(job, "--reducers", 1).getFirst()).endsWith("\t1\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "final"})
  void lenientEqualsOfANestedRecordFailsTheJob(String modifier) throws IOException {
    writeInput("a", "ACME\nAbc\nAcme\n");
    String records =
        """
        record Name(String text) {
          public %s boolean equals(Object other) { return other instanceof Name name && text.equalsIgnoreCase(name.text); }
          public int hashCode() { return 0; }
        }
        record Key(int year, Optional<Name> name) {}
        """
            .formatted(modifier);
    Path job = writeJob("", records, "new Key(1, Optional.of(new Name(text)))");
    assertThat(captureError(1, job)).contains("Name.equals treats key");
  }

  @Test
  void descendingSecondarySortFailsTheJob() throws IOException {
    writeInput("a", "1\n2\n");
    String records =
        """
        record Key(String name, long time) implements Comparable<Key> {
          public int compareTo(Key other) { return name.equals(other.name) ? Long.compare(other.time, time) : name.compareTo(other.name); }
        }
        """;
    Path job = writeJob("@GroupBy(\"name\")", records, "new Key(\"c\", Long.parseLong(text))");
    assertThat(captureError(1, job, "--reducers", 2)).contains("Key.compareTo sorts key");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void methodsThatAgreeWithTheComponentsKeepWorking(int reducerCount) throws IOException {
    writeInput("a", "Acme\nACME\nacme \né\nｱ\n😀\nAcme\n");
    String records =
        """
        record Key(String name, String upper, Instant time, BigDecimal price, byte[] id, DayOfWeek day) implements Comparable<Key> {
          Key { upper = upper.toUpperCase(); price = price.setScale(2); if (id.length != 1) throw new AssertionError(); }
          public int compareTo(Key other) {
            return Comparator.comparing(Key::name).thenComparing(Key::upper).thenComparingLong(key -> key.time.toEpochMilli())
                .thenComparing(Key::price).thenComparing(Key::id, Arrays::compareUnsigned).thenComparing(Key::day).compare(this, other);
          }
          public boolean equals(Object other) { return other instanceof Key key && compareTo(key) == 0; }
          public int hashCode() { return name.hashCode(); }
        }
        """;
    String key =
        "new Key(text, text, Instant.ofEpochMilli(7), BigDecimal.TEN, new byte[1], DayOfWeek.FRIDAY)";
    String rows =
        String.join("", computeParts(writeJob("", records, key), "--reducers", reducerCount));
    assertThat(rows.lines().map(row -> row.replaceAll("\t.*\t", "=")))
        .containsExactlyInAnyOrder("ACME=1", "Acme=2", "acme =1", "é=1", "ｱ=1", "😀=1");
  }

  @Test
  void lookupThatMissesAnEqualKeyFailsThePipeline() throws IOException {
    writeInput("a", "acme\n");
    String source =
        """
        public class Lookups implements Pipeline {
          record Key(String name) implements Comparable<Key> {
            public int compareTo(Key other) { return name.compareToIgnoreCase(other.name); }
          }
          public static class Names implements SumJob<Key, Long> {
            public void map(Line line, Emitter<Key, Long> output) { output.emit(new Key(line.toString()), 1L); }
          }
          public static class Matches implements SumJob<Boolean, Long> {
            Lookup<Key, Long> names;
            public void setUp(JobContext context) { names = context.loadLookup("names", Key.class, Long.class); }
            public void map(Line line, Emitter<Boolean, Long> output) { output.emit(names.containsKey(new Key("ACME")), 1L); }
          }
          public void define(Graph graph) {
            Stage names = graph.addStage("names", Names.class, graph.getInput());
            graph.addStage("matches", Matches.class, graph.getInput()).addLookup(names).publish();
          }
        }
        """;
    assertThat(captureError(1, writeFile("Lookups.java", IMPORTS + source), "--max-bad-records", 5))
        .contains("Key.compareTo treats key");
  }

  @Test
  @ExpectedFailure(bug = "comparable-key-slows-lookup", message = "calls of compareTo")
  void correctCompareToIsCalledOnceForEachKey() throws IOException {
    writeInput("a", "a.example/1\nb.example/2\nc.example/3\n");
    Path calls = writeFile("calls", "");
    String records =
        """
        record Key(String url) implements Comparable<Key> {
          public int compareTo(Key other) {
            try (var file = new java.io.FileOutputStream("%s", true)) { file.write(0); } catch (java.io.IOException e) { throw new Error(e); }
            return url.compareTo(other.url);
          }
        }
        """
            .formatted(calls);
    computeParts(writeJob("", records, "new Key(text)"), "--reducers", 2);
    assertThat(Files.size(calls)).as("calls of compareTo").isLessThanOrEqualTo(3);
  }

  @Test
  @ExpectedFailure(bug = "java-key-compare-to-is-ignored", message = "exit code for two aliases")
  void aliasesInDifferentPartitionsFailTheJob() throws IOException {
    writeInput("a", "UK\nGB\n");
    Path job =
        writeComparableJob(
            "String a",
            "a.replace(\"UK\", \"GB\").compareTo(other.a.replace(\"UK\", \"GB\"))",
            "text");
    assertThat(runJob(job, "--reducers", 64).exitCode()).as("exit code for two aliases").isOne();
  }
}
