package dev.millrace.cli.support;

import dev.millrace.coordinator.http.api.Json;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The {@code --json} option. */
public final class JsonOption {
  @Option(names = "--json", description = "Print the result as one JSON value.")
  private boolean enabled;

  public static void printJson(Object value) {
    System.out.writeBytes(Json.formatBytes(value));
    System.out.println();
  }

  public boolean isEnabled() {
    return enabled;
  }

  /** Prints {@code value} to stdout, as JSON or as the text that {@code formatter} returns. */
  public <T> void printResult(T value, Function<T, String> formatter) {
    if (enabled) {
      printJson(value);
    } else {
      System.out.println(Formats.escapeControlCharacters(formatter.apply(value)).stripTrailing());
    }
    if (System.out.checkError()) {
      throw new CommandException(ExitCode.FAILED, "cannot write the result to stdout");
    }
  }
}
