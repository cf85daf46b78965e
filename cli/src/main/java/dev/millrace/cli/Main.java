package dev.millrace.cli;

import dev.millrace.cli.support.ErrorPrinter;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The {@code millrace} command. */
@Command(
    name = "millrace",
    description = "A batch MapReduce engine.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    subcommands = {
      HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    var errorPrinter = new ErrorPrinter();
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(errorPrinter)
        .setExecutionExceptionHandler(errorPrinter);
  }
}
