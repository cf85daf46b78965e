package dev.millrace.bench.faults;

import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench/run fault-schedule}, for faults that only a user's infrastructure can inject. */
@Command(
    name = "fault-schedule",
    description =
        "Prints seeded faults for separate machines: seconds after the submission, action, host. An even seed puts them in the last 3 s.")
public final class FaultScheduleCommand implements Runnable {
  private static final double LAST_SECONDS = 3;

  @Parameters(paramLabel = "HOST", arity = "1..*")
  private List<String> hosts = List.of();

  @Option(names = "--seconds", required = true, description = "The time of a fault-free run.")
  private double windowSeconds;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--scenario", description = "slow or faults.")
  private FaultScenario scenario = FaultScenario.FAULTS;

  @Override
  public void run() {
    FaultSchedule schedule =
        FaultSchedule.draw(scenario, hosts.size(), (long) (windowSeconds * 1e3), seed);
    for (FaultSchedule.Step step : schedule.steps()) {
      if (step.action() == FaultSchedule.Action.RESTART) {
        continue;
      }
      double seconds = (double) step.offsetMillis() / 1e3;
      System.out.printf(
          Locale.ROOT,
          "%.1f %s %s%n",
          seed % 2 == 0 ? windowSeconds - LAST_SECONDS * (1 - seconds / windowSeconds) : seconds,
          step.action() != FaultSchedule.Action.KILL
              ? step.action()
              : seed % 4 < 2 ? "POWER_OFF_10_S" : "DISCONNECT_10_S",
          hosts.get(step.workerIndex()));
    }
  }
}
