package dev.millrace.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code millrace completion}. */
@Command(
    name = "completion",
    description = "Print a bash and zsh script: source <(millrace completion)")
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public void run() {
    System.out.println(AutoComplete.bash("millrace", command.root().commandLine()));
  }
}
