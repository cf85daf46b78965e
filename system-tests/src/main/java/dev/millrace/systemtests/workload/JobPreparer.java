package dev.millrace.systemtests.workload;

import static java.util.stream.Collectors.toMap;

import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.history.OutputSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes a template's input and program, and obtains its expected output from a sequential run. */
final class JobPreparer {
  private final SharedStorage storage;
  private final Path programDirectory;
  private final List<SeededInput> writtenDatasets = new ArrayList<>();
  private int preparedCount;

  JobPreparer(SharedStorage storage, Path programDirectory) {
    this.storage = storage;
    this.programDirectory = programDirectory;
  }

  synchronized PreparedJob prepareJob(JobTemplate template) throws IOException {
    String name = Integer.toString(preparedCount++);
    List<String> arguments =
        Cli.flattenArguments(
            template.kind().prepareProgram(Files.createDirectories(programDirectory.resolve(name))),
            List.of("--input", storage.resolveUri(writeDatasetIfAbsent(template.dataset()))),
            List.of("--split-size", template.splitBytes(), "--reducers", template.reducerCount()));
    return new PreparedJob(
        template,
        arguments,
        template.kind() == JobKind.FAILING ? null : runSequentially(arguments, "expected/" + name),
        template.kind().listLineCounters().stream()
            .collect(toMap(counter -> counter, _ -> template.dataset().getLineCount())));
  }

  private String writeDatasetIfAbsent(SeededInput dataset) throws IOException {
    if (!writtenDatasets.contains(dataset)) {
      dataset.writeFiles(storage, "input/" + writtenDatasets.size());
      writtenDatasets.add(dataset);
    }
    return "input/" + writtenDatasets.indexOf(dataset);
  }

  private OutputSnapshot runSequentially(List<String> arguments, String directory)
      throws IOException {
    Cli.runCommand("run", arguments, "--sequential", "--output", storage.resolveUri(directory))
        .requireSuccess();
    return storage.readOutput(directory, storage.listDirectory(directory).orElseThrow());
  }
}
