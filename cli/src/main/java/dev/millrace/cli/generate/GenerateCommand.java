package dev.millrace.cli.generate;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.submit.DataOptions;
import dev.millrace.cli.submit.JobRunner;
import dev.millrace.cli.submit.SchedulingOptions;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.OutputPaths;
import dev.millrace.cli.support.TemporaryDirectory;
import dev.millrace.cli.support.Watchdog;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code millrace generate}. */
@Command(
    name = "generate",
    description = {
      "Write synthetic ad logs.",
      "Runs on the configured cluster, or else in this process."
    })
public final class GenerateCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "URI",
      description = "A directory that does not exist yet.")
  private String outputUri = "";

  @Mixin private final DatasetOptions datasetOptions = new DatasetOptions();

  @Option(names = "--format", paramLabel = "tsv|csv|json", description = "Default: tsv.")
  private EventFormat format = EventFormat.TSV;

  @Option(
      names = "--expected",
      paramLabel = "FILE",
      description = "Also write the billing rollup's sorted rows, computed without the engine.")
  private @Nullable Path expectedFile;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    Dataset dataset = datasetOptions.createDataset();
    StoragePath namedOutput = StoragePath.parse(DataOptions.resolveUri("--output", outputUri));
    if (expectedFile != null && Files.exists(expectedFile)) {
      throw new CommandException(ExitCode.USAGE, "--expected already exists: " + expectedFile);
    }
    int exitCode = ExitCode.SUCCESS.getValue();
    try (var storage = new RoutingStorage()) {
      StoragePath output = OutputPaths.requireAvailable(storage, namedOutput);
      var writer = new DatasetWriter(dataset, format, storage);
      if (connection.isConfigured()) {
        exitCode = generateOnCluster(writer, output);
      } else {
        writer.writeFiles(output, false);
        json.printResult(
            dataset,
            _ ->
                "Wrote "
                    + Formats.formatCount(dataset.fileCount(), "file")
                    + " of "
                    + Formats.formatCount(dataset.eventsPerFile(), "event")
                    + " to "
                    + output);
      }
    }
    if (expectedFile != null && exitCode == ExitCode.SUCCESS.getValue()) {
      Files.write(expectedFile, ExpectedTotals.computeRows(dataset), StandardOpenOption.CREATE_NEW);
    }
    return exitCode;
  }

  private int generateOnCluster(DatasetWriter writer, StoragePath output) throws IOException {
    StoragePath input = output.getParent().resolve(".millrace-generate-" + UUID.randomUUID());
    try (var _ = Watchdog.forPath(input);
        var directory = TemporaryDirectory.create()) {
      return new JobRunner(
              connection.createClient(ConnectionOptions.JOB_RETRY_TIMEOUT), json.isEnabled())
          .runJob(
              writer.prepareJob(directory.getPath().resolve("generate.jar"), input, output),
              SchedulingOptions.createDefault());
    } finally {
      writer.storage().deleteRecursively(input);
    }
  }
}
