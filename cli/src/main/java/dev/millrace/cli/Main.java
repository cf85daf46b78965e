package dev.millrace.cli;

import dev.millrace.cli.admin.DrainCommand;
import dev.millrace.cli.admin.TokenCommand;
import dev.millrace.cli.admin.UiCommand;
import dev.millrace.cli.admin.WorkersCommand;
import dev.millrace.cli.cluster.ClusterCommand;
import dev.millrace.cli.generate.DemoCommand;
import dev.millrace.cli.generate.GenerateCommand;
import dev.millrace.cli.jobs.CancelCommand;
import dev.millrace.cli.jobs.JobsCommand;
import dev.millrace.cli.jobs.LogsCommand;
import dev.millrace.cli.jobs.PriorityCommand;
import dev.millrace.cli.jobs.ReportCommand;
import dev.millrace.cli.jobs.StatusCommand;
import dev.millrace.cli.jobs.VerifyCommand;
import dev.millrace.cli.jobs.WaitCommand;
import dev.millrace.cli.node.CoordinatorCommand;
import dev.millrace.cli.node.KeysCommand;
import dev.millrace.cli.node.LogRotation;
import dev.millrace.cli.run.RunCommand;
import dev.millrace.cli.streaming.StreamingCommand;
import dev.millrace.cli.support.Distribution;
import dev.millrace.cli.support.ErrorPrinter;
import dev.millrace.worker.WorkerMain;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The {@code millrace} command. */
@Command(
    name = "millrace",
    description = "A batch MapReduce engine.",
    mixinStandardHelpOptions = true,
    versionProvider = Distribution.class,
    abbreviateSynopsis = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    subcommands = {
      RunCommand.class,
      StreamingCommand.class,
      JobsCommand.class,
      StatusCommand.class,
      WaitCommand.class,
      LogsCommand.class,
      CancelCommand.class,
      PriorityCommand.class,
      ReportCommand.class,
      VerifyCommand.class,
      GenerateCommand.class,
      DemoCommand.class,
      ClusterCommand.class,
      WorkersCommand.class,
      DrainCommand.class,
      UiCommand.class,
      TokenCommand.class,
      KeysCommand.class,
      CoordinatorCommand.class,
      HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("worker")) {
      LogRotation.startIfConfigured();
      System.exit(WorkerMain.runCommand(List.of(arguments).subList(1, arguments.length)));
    }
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
