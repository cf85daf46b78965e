package dev.millrace.cli.submit;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.table.pipeline.PipelineGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A program whose settings assign each input URI to the input of a pipeline that it belongs to.
 *
 * @param uris of {@code --input}, and then of {@code --named-input}
 */
record PipelineInputs(PreparedProgram program, List<String> uris) {
  /** Checks that the options give exactly the inputs that the program reads. */
  static PipelineInputs bindInputs(
      PreparedProgram program, List<String> defaultUris, List<String> namedInputs) {
    Optional<PipelineGraph> graph = PipelineGraph.fromSettings(program.settings());
    if (graph.isEmpty()) {
      if (!namedInputs.isEmpty()) {
        throw new CommandException(ExitCode.USAGE, "--named-input applies only to a pipeline");
      }
      return new PipelineInputs(program, defaultUris);
    }
    List<String> uris = new ArrayList<>();
    Map<String, List<Integer>> indexesByName = new TreeMap<>();
    for (String uri : defaultUris) {
      addUri(PipelineGraph.DEFAULT_INPUT, uri, uris, indexesByName);
    }
    for (String option : namedInputs) {
      String[] parts = option.split("=", 2);
      if (parts.length < 2 || parts[0].isEmpty()) {
        throw new CommandException(ExitCode.USAGE, "--named-input needs NAME=URI, not " + option);
      }
      addUri(parts[0], DataOptions.resolveInputUri("--named-input", parts[1]), uris, indexesByName);
    }
    checkNames(graph.get().listInputNames(), indexesByName.keySet());
    Map<String, String> settings = new TreeMap<>(program.settings());
    indexesByName.forEach((name, indexes) -> PipelineGraph.bindInput(settings, name, indexes));
    return new PipelineInputs(program.withSettings(settings), uris);
  }

  private static void addUri(
      String name, String uri, List<String> uris, Map<String, List<Integer>> indexesByName) {
    indexesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(uris.size());
    uris.add(uri);
  }

  private static void checkNames(Set<String> expected, Set<String> given) {
    for (String name : expected) {
      if (!given.contains(name)) {
        throw new CommandException(
            ExitCode.USAGE, "the pipeline needs " + formatOption(name, "=URI"));
      }
    }
    for (String name : given) {
      if (!expected.contains(name)) {
        throw new CommandException(
            ExitCode.USAGE, "no stage of the pipeline reads " + formatOption(name, ""));
      }
    }
  }

  private static String formatOption(String name, String suffix) {
    return name.equals(PipelineGraph.DEFAULT_INPUT) ? "--input" : "--named-input " + name + suffix;
  }
}
