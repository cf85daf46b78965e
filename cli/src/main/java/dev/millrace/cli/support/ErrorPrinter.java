package dev.millrace.cli.support;

import dev.millrace.protocol.config.ConfigException;
import dev.millrace.storage.IoErrors;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a short message and an exit code. Only a bug gets a stack trace. */
public final class ErrorPrinter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter error = command.getErr();
    error.println("millrace: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, error);
    error.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE.getValue();
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    PrintWriter error = command.getErr();
    switch (exception) {
      case CommandException expected -> {
        printError(error, expected.getMessage());
        return expected.getExitCode().getValue();
      }
      case ConfigException invalid -> {
        printError(error, invalid.getMessage());
        return ExitCode.USAGE.getValue();
      }
      case IOException failure -> printError(error, IoErrors.describeFailure(failure));
      case UncheckedIOException failure ->
          printError(error, IoErrors.describeFailure(Objects.requireNonNull(failure.getCause())));
      default -> exception.printStackTrace(error);
    }
    return ExitCode.FAILED.getValue();
  }

  private static void printError(PrintWriter error, @Nullable String message) {
    error.println(Formats.escapeControlCharacters("millrace: " + message));
  }
}
