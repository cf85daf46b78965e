package dev.millrace.bench.compare;

import dev.millrace.bench.support.Checkout;
import dev.millrace.cli.run.ProgramOptions;
import dev.millrace.cli.submit.PreparedProgram;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;

/** An example job, its input, and the peers' fastest equivalents. */
enum ExampleWorkload {
  ROLLUP("BillingRollup.java", InputKind.TSV),
  PLAIN("BillingRollupPlain.java", InputKind.TSV),
  STRINGS("BillingRollupStrings.java", InputKind.TSV),
  REGROUP("GroupByUser.java", InputKind.TSV),
  MANY_TASKS("BillingRollup.java", InputKind.TSV),
  COLD("BillingRollup.java", InputKind.TSV),
  STREAMING("streaming", InputKind.TSV),
  PYTHON("billing_rollup.py", InputKind.TSV),
  TINY("BillingRollup.java", InputKind.TINY),
  TINY_CLI("BillingRollup.java", InputKind.TINY),
  GZIP("BillingRollup.java", InputKind.GZIP),
  CSV("BillingRollupCsv.java", InputKind.CSV),
  PARQUET("BillingRollupTyped.java", InputKind.PARQUET),
  PIPELINE("BillingPipeline.java", InputKind.BILLING),
  JSON("BillingRollupJson.java", InputKind.JSON);

  static final int MANY_TASKS_MAP_COUNT = 10_000;

  final String example;
  final InputKind inputKind;

  ExampleWorkload(String example, InputKind inputKind) {
    this.example = example;
    this.inputKind = inputKind;
  }

  int getReducerCount() {
    return this == MANY_TASKS ? 1_000 : 16;
  }

  int getKeyFieldCount() {
    return this == PIPELINE ? 0 : this == REGROUP ? 1 : 2;
  }

  /** Returns whether a row's hour is a whole timestamp, not the first 13 characters of one. */
  boolean hasTypedHour() {
    return example.equals(PARQUET.example);
  }

  /** Returns the arguments of {@code millrace run} that name the program. */
  List<String> getProgramArguments() {
    String path = Checkout.resolvePath("examples/" + example).toString();
    return this == STREAMING
        ? List.of(
            "--mapper=python3 " + path + "/rollup_mapper.py",
            "--reducer=python3 " + path + "/rollup_reducer.py",
            "--key-fields=2")
        : this == CSV ? List.of(path, "--header") : List.of(path);
  }

  static PreparedProgram prepareProgram(List<String> arguments, Path directory) throws Exception {
    return CommandLine.populateCommand(new ProgramOptions(), arguments.toArray(String[]::new))
        .prepareProgram(directory);
  }

  List<Peer> getPeers() {
    var sparkRollup = new Peer("spark", "rdd-rollup");
    return switch (this) {
      case ROLLUP ->
          List.of(sparkRollup, new Peer("duckdb", "rollup"), new Peer("hadoop", "rollup"));
      case PLAIN, STRINGS, COLD, TINY, GZIP -> List.of(sparkRollup);
      case REGROUP ->
          List.of(
              new Peer("spark", "sql-regroup"),
              new Peer("duckdb", "regroup"),
              new Peer("hadoop", "regroup"));
      case MANY_TASKS ->
          List.of(
              new Peer(
                  "spark",
                  "rdd-rollup",
                  "-Dpeers.splitCount=" + MANY_TASKS_MAP_COUNT,
                  "-Dspark.shuffle.file.buffer=32k"));
      case STREAMING, PYTHON -> {
        String scripts = "-Dpeers.scripts=" + Checkout.resolvePath("examples/streaming");
        yield List.of(
            new Peer("spark", "pipe-rollup", scripts), new Peer("hadoop", "pipe-rollup", scripts));
      }
      case PARQUET ->
          List.of(new Peer("spark", "parquet-rollup"), new Peer("duckdb", "parquet-rollup"));
      case PIPELINE -> List.of(new Peer("spark", "pipeline"), new Peer("duckdb", "pipeline"));
      case TINY_CLI -> List.of();
      case CSV -> List.of(new Peer("spark", "csv-rollup"));
      case JSON -> List.of(new Peer("spark", "json-rollup"));
    };
  }
}
