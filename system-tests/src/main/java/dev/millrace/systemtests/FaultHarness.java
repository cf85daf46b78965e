package dev.millrace.systemtests;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code millrace check-promises}. */
@Command(
    name = "millrace check-promises",
    description = "Runs jobs on real processes and checks what clients see against each promise.",
    subcommands = {LocalCommand.class, RemoteCommand.class},
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class FaultHarness {
  private FaultHarness() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultHarness())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
