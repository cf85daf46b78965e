package dev.millrace.cli.support;

import org.jspecify.annotations.Nullable;

/** Range checks for numeric options. An absent option passes. */
public final class OptionChecks {
  private OptionChecks() {}

  public static void requireAtLeast(String option, @Nullable Number value, long minimum) {
    if (value != null && value.longValue() < minimum) {
      throw new CommandException(
          ExitCode.USAGE, option + " must be at least " + minimum + ", but is " + value);
    }
  }

  public static void requireRange(
      String option, @Nullable Number value, long minimum, long maximum) {
    if (value != null && (value.longValue() < minimum || value.longValue() > maximum)) {
      throw new CommandException(
          ExitCode.USAGE,
          option + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
