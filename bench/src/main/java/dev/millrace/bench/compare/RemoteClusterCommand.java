package dev.millrace.bench.compare;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.DatasetOptions;
import dev.millrace.cli.generate.RowSummary;
import dev.millrace.cli.support.ByteSizeConverter;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench/run cluster}. After a failure, its directory is kept for the logs. */
@Command(
    name = "cluster",
    description = "Time a job on a running cluster, beside Spark standalone.")
public final class RemoteClusterCommand implements Callable<Integer> {
  enum EngineKind {
    MILLRACE,
    NO_BACKUPS,
    SPARK
  }

  @Parameters(paramLabel = "WORKLOAD", description = "rollup, plain, strings, regroup or parquet.")
  private ExampleWorkload workload = ExampleWorkload.ROLLUP;

  @Option(
      names = "--input",
      required = true,
      description =
          "What 'millrace generate' wrote with the same dataset options; for parquet, LogsToParquet's output of that.")
  private String inputUri = "";

  @Option(
      names = "--engines",
      split = ",",
      description = "${COMPLETION-CANDIDATES}. Spark needs SPARK_MASTER.")
  private List<EngineKind> engineKinds = List.of(EngineKind.MILLRACE);

  @Option(names = "--reducers", required = true)
  private int reducerCount;

  @Option(
      names = "--split-size",
      converter = ByteSizeConverter.class,
      description = "Millrace's split size.")
  private @Nullable Long splitBytes;

  @Option(names = "--spark-reducers", description = "Default: --reducers.")
  private @Nullable Integer sparkReducerCount;

  @Option(names = "--spark-option", description = "A -Dname=value option for the Spark driver.")
  private List<String> sparkOptions = List.of();

  @Option(
      names = "--program",
      split = ",",
      description = "Arguments of 'millrace run' for another program with the workload's output.")
  private @Nullable List<String> programArguments;

  @Mixin private final DatasetOptions datasetOptions = new DatasetOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final Comparison comparison = new Comparison();

  @Override
  public Integer call() throws Exception {
    StoragePath input = StoragePath.parse(inputUri);
    Path directory = Files.createTempDirectory("millrace-bench-");
    List<Engine> engines = new ArrayList<>();
    try (var storage = new RoutingStorage()) {
      var verifier =
          ClusterVerifier.create(
              connection.createClient(ConnectionOptions.JOB_RETRY_TIMEOUT), storage, directory);
      Dataset dataset = datasetOptions.createDataset();
      RowSummary expected =
          verifier
              .loadExpectedSummaries(
                  input.getParent(),
                  dataset
                      + " "
                      + workload.getKeyFieldCount()
                      + (workload.hasTypedHour() ? " typed" : ""),
                  () -> List.of(ExpectedOutput.computeSummary(workload, dataset)))
              .getFirst();
      try {
        for (EngineKind kind : engineKinds) {
          engines.add(
              startEngine(kind, input, Files.createDirectory(directory.resolve(kind.name()))));
        }
        List<String> rows =
            comparison.compareEngines(
                workload, engines, storage, input.getParent(), expected, verifier::summarizeOutput);
        System.out.println(Comparison.TABLE_HEADER);
        rows.forEach(System.out::println);
        System.out.println("CPU and memory omit the cluster's processes.");
      } finally {
        for (Engine engine : engines) {
          engine.stopProcesses();
        }
      }
      storage.deleteRecursively(StoragePath.of(directory));
    }
    return 0;
  }

  private Engine startEngine(EngineKind kind, StoragePath input, Path directory) throws Exception {
    if (kind == EngineKind.SPARK) {
      return new Peer("spark", workload.getPeers().getFirst().job(), sparkOptions)
          .startEngine(
              List.of(),
              input.toString(),
              sparkReducerCount == null ? reducerCount : sparkReducerCount,
              directory);
    }
    return new MillraceEngine(
        connection.createClient(ConnectionOptions.JOB_RETRY_TIMEOUT),
        List.of(),
        ExampleWorkload.prepareProgram(
            programArguments == null ? workload.getProgramArguments() : programArguments,
            directory),
        input,
        reducerCount,
        splitBytes,
        kind == EngineKind.MILLRACE);
  }
}
