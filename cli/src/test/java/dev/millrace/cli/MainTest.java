package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class MainTest {
  @Test
  void offersJsonOnEveryCommandThatHasResult() {
    assertThat(listLeafCommands(Main.createCommandLine()))
        .filteredOn(command -> command.findOption("--json") == null)
        .map(CommandSpec::name)
        .containsExactlyInAnyOrder("coordinator", "worker", "completion", "check-promises", "help");
  }

  private static Stream<CommandSpec> listLeafCommands(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command.getCommandSpec())
        : command.getSubcommands().values().stream().flatMap(MainTest::listLeafCommands);
  }
}
