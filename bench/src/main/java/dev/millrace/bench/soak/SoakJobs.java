package dev.millrace.bench.soak;

import dev.millrace.cli.Main;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a repeating mix of jobs through the command line's code, and checks each outcome. */
final class SoakJobs {
  private static final int LINE_COUNT = 1000;
  private static final List<String> EXPECTED_ROWS = List.of("a\t" + LINE_COUNT, "b\t" + LINE_COUNT);

  private final Path directory;
  private final Path clusterDirectory;
  private final boolean leaksThreads;
  private final Path repeatedSource;

  SoakJobs(Path directory, Path clusterDirectory, boolean leaksThreads) throws IOException {
    this.leaksThreads = leaksThreads;
    this.directory = directory;
    this.clusterDirectory = clusterDirectory;
    Files.writeString(directory.resolve("input"), "a\nb\n".repeat(LINE_COUNT));
    repeatedSource = writeSource(0);
  }

  /** Runs {@code count} jobs, and discards what their commands print. */
  void runJobs(ExecutorService clients, int firstIndex, int count)
      throws ExecutionException, InterruptedException {
    PrintStream stdout = System.out;
    PrintStream stderr = System.err;
    System.setOut(new PrintStream(OutputStream.nullOutputStream()));
    System.setErr(System.out);
    try {
      List<Callable<Boolean>> jobs =
          IntStream.range(firstIndex, firstIndex + count)
              .<Callable<Boolean>>mapToObj(index -> () -> runJob(index))
              .toList();
      List<Future<Boolean>> results = clients.invokeAll(jobs);
      for (int offset = 0; offset < count; offset++) {
        if (!results.get(offset).get()) {
          throw new IllegalStateException(
              "job " + (firstIndex + offset) + " had the wrong outcome");
        }
      }
    } finally {
      System.setOut(stdout);
      System.setErr(stderr);
    }
  }

  /** Checks that no staging directory, and no output of a failed job, remains. */
  void requireNoLeftovers() throws IOException {
    try (Stream<Path> entries = Files.list(directory.resolve("outputs"))) {
      List<Path> leftovers = entries.toList();
      if (!leftovers.isEmpty()) {
        throw new IllegalStateException("ended jobs left " + leftovers);
      }
    }
  }

  /** Returns whether the job had the expected outcome. */
  private boolean runJob(int index) throws IOException {
    String id = "soak-" + index;
    if (leaksThreads) {
      return runJavaJob(id, writeSource(index));
    }
    return switch (index % 10) {
      case 0 -> submitJob(id, "--mapper=echo failing >&2; exit 1", "--max-attempts=2") == 1;
      case 1 ->
          submitJob(id, "--mapper=sleep 600", "--detach") == 0
              && runCommand(List.of("cancel", id)) == 0
              && runCommand(List.of("wait", id)) == 1;
      case 2 ->
          submitJob(
                      id,
                      "--mapper=echo logging >&2; cat",
                      "--reducer=uniq -c | awk -v 'OFS=\t' '{print $2, $1}'")
                  == 0
              && checkAndDeleteOutput(id);
      case 3, 4 -> runJavaJob(id, writeSource(index));
      default -> runJavaJob(id, repeatedSource);
    };
  }

  /** Writes a job whose class differs for each {@code variant}, so no class loader is reused. */
  private Path writeSource(int variant) throws IOException {
    String source =
        """
      import dev.millrace.api.*;

      public class Count%d implements SumJob<String, Long> {
        public void setUp(JobContext context) {
          if (%b) new Thread(() -> new java.util.concurrent.Semaphore(0).acquireUninterruptibly()).start();
        }
        public void map(Line line, Emitter<String, Long> output) {
          output.emit(line.toString(), 1L);
        }
      }
      """
            .formatted(variant, leaksThreads);
    return Files.writeString(directory.resolve("Count" + variant + ".java"), source);
  }

  private boolean runJavaJob(String id, Path source) throws IOException {
    return submitJob(id, source.toString()) == 0 && checkAndDeleteOutput(id);
  }

  private int submitJob(String id, String... programArguments) {
    List<String> arguments =
        new ArrayList<>(List.of("run", "--job-id=" + id, "--reducers=2", "--split-size=2k"));
    arguments.addAll(List.of(programArguments));
    arguments.add("--input=" + directory.resolve("input"));
    arguments.add("--output=" + directory.resolve("outputs", id));
    return runCommand(arguments);
  }

  private int runCommand(List<String> arguments) {
    return Main.runCommand(
        Stream.concat(arguments.stream(), Stream.of("--cluster=" + clusterDirectory))
            .toArray(String[]::new));
  }

  private boolean checkAndDeleteOutput(String id) throws IOException {
    Path output = directory.resolve("outputs", id);
    List<String> rows = new ArrayList<>();
    for (String name : List.of("part-00000", "part-00001")) {
      rows.addAll(Files.readAllLines(output.resolve(name)));
      Files.delete(output.resolve(name));
    }
    Files.delete(output);
    return rows.stream().sorted().toList().equals(EXPECTED_ROWS);
  }
}
