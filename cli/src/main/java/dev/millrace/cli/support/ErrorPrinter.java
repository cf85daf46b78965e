package dev.millrace.cli.support;

import dev.millrace.protocol.config.ConfigException;
import dev.millrace.storage.StorageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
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
        error.println(Formats.escapeControlCharacters("millrace: " + expected.getMessage()));
        return expected.getExitCode().getValue();
      }
      case ConfigException invalid -> {
        error.println("millrace: " + invalid.getMessage());
        return ExitCode.USAGE.getValue();
      }
      case StorageException failure ->
          error.println(Formats.escapeControlCharacters("millrace: " + failure.getMessage()));
      case IOException failure -> error.println("millrace: " + failure);
      case UncheckedIOException failure -> error.println("millrace: " + failure.getCause());
      default -> exception.printStackTrace(error);
    }
    return ExitCode.FAILED.getValue();
  }
}
