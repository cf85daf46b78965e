package dev.millrace.bench.compare;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.run.ProgramOptions;
import dev.millrace.cli.submit.PreparedProgram;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;

/** Runs different jobs on a cluster, so that the engine's call sites have seen many types. */
final class PrecedingJobs {
  /** A key type, and an expression of that type. */
  private record Key(String type, String expression) {}

  /** The interface of a job, its value type, an expression of that type, and its other methods. */
  private record Kind(String jobType, String valueType, String expression, String methods) {}

  private static final List<Key> KEYS =
      List.of(
          new Key("Text", "line.getField(5)"),
          new Key("String", "line.getField(10).toString()"),
          new Key("Long", "line.getField(9).parseLong()"),
          new Key("Pair", "new Pair(line.getField(7), line.getField(9).parseLong())"),
          new Key("Double", "line.getField(9).parseLong() / 7.0"));

  private static final List<Kind> KINDS =
      List.of(
          new Kind("SumJob", "Long", "1L", ""),
          new Kind(
              "Job",
              "Text",
              "line.getText()",
              "public void reduce(KEY k, Iterable<Text> v, Output o) { v.forEach(o::write); }"),
          new Kind(
              "Job",
              "String",
              "line.getField(8).toString()",
              "public void reduce(KEY k, Iterable<String> v, Output o) { o.write(v.iterator().next()); }"),
          new Kind(
              "Job",
              "Double",
              "0.5",
              """
              double add(Iterable<Double> v) { double s = 0; for (double x : v) s += x; return s; }
              public void combine(KEY k, Iterable<Double> v, Consumer<Double> o) { o.accept(add(v)); }
              public void reduce(KEY k, Iterable<Double> v, Output o) { o.write(add(v)); }
              """));

  private PrecedingJobs() {}

  /** Runs {@code jobCount} jobs, each on one file of {@code input} and on every slot. */
  static void runJobs(
      int jobCount, ApiClient client, StoragePath input, int slotCount, Path directory)
      throws Exception {
    try (var storage = new RoutingStorage()) {
      FileStatus file = storage.listDirectory(input).getFirst();
      for (int jobIndex = 0; jobIndex < jobCount; jobIndex++) {
        Path jobDirectory = Files.createDirectory(directory.resolve("preceding-" + jobIndex));
        PreparedProgram program = prepareProgram(jobIndex, jobDirectory);
        new MillraceEngine(
                client,
                List.of(),
                program,
                file.path(),
                slotCount,
                Math.ceilDiv(file.length(), slotCount),
                true)
            .runJob(StoragePath.of(jobDirectory.resolve("output")));
        // The coordinator may still be removing the staging directory beside the output.
        storage.deleteRecursively(StoragePath.of(jobDirectory.resolve("output")));
      }
    }
  }

  private static PreparedProgram prepareProgram(int jobIndex, Path directory) throws Exception {
    // The list lengths are coprime, so the first twenty jobs cover every combination.
    Key key = KEYS.get(jobIndex % KEYS.size());
    Kind kind = KINDS.get(jobIndex % KINDS.size());
    String name = "Preceding" + jobIndex;
    String source =
        """
        import dev.millrace.api.*;
        import java.util.function.Consumer;

        public class %1$s implements %2$s<KEY, %3$s> {
          public void map(Line line, Emitter<KEY, %3$s> output) { output.emit(%4$s, %5$s); }
          %6$s
        }

        record Pair(Text country, long cost) {}
        """
            .formatted(
                name, kind.jobType, kind.valueType, key.expression, kind.expression, kind.methods)
            .replace("KEY", key.type);
    Path file = Files.writeString(directory.resolve(name + ".java"), source);
    return CommandLine.populateCommand(new ProgramOptions(), file.toString())
        .prepareProgram(directory);
  }
}
