package dev.millrace.cli;

import picocli.CommandLine.Command;

/** Lists {@code millrace check-promises} in the help. {@code bin/millrace} runs it. */
@Command(
    name = "check-promises",
    description = "Check a cluster against the guarantees; see 'millrace check-promises --help'.")
final class CheckPromisesCommand {}
