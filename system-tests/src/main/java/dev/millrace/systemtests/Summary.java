package dev.millrace.systemtests;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.millrace.systemtests.check.Checker;
import dev.millrace.systemtests.check.Violation;
import dev.millrace.systemtests.history.History;
import dev.millrace.systemtests.history.HistoryEvent;
import dev.millrace.systemtests.history.HistoryEvent.FaultInjected;
import dev.millrace.systemtests.history.RecordedJob;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Formats how much a run exercised and what it found. */
final class Summary {
  private Summary() {}

  static String formatSummary(History history, List<Violation> violations) {
    List<String> lines = new ArrayList<>();
    List<FaultInjected> faults = history.listEvents(FaultInjected.class);
    faults.stream()
        .collect(
            groupingBy(
                FaultInjected::fault,
                TreeMap::new,
                groupingBy(FaultInjected::phase, TreeMap::new, counting())))
        .forEach((fault, countsByPhase) -> lines.add("%-36s%s".formatted(fault, countsByPhase)));
    List<RecordedJob> jobs = history.splitByJob();
    lines.add(
        "%d jobs: %d committed, %d failed or cancelled; %d faults"
            .formatted(
                jobs.size(),
                jobs.stream().filter(job -> job.findCommitIndex().isPresent()).count(),
                jobs.stream().filter(RecordedJob::isReportedFailed).count(),
                faults.size()));
    lines.add(
        "%d output reads, %d reports from user code, %d reduces seen committed in running jobs"
            .formatted(
                history.listEvents(HistoryEvent.OutputObserved.class).size(),
                history.listEvents(HistoryEvent.TaskExecuted.class).size(),
                history.listEvents(HistoryEvent.ReduceCommitted.class).size()));
    for (Checker checker : Checker.listCheckers()) {
      boolean violated =
          violations.stream()
              .anyMatch(violation -> violation.checkerName().equals(checker.getName()));
      lines.add("%-36s%s".formatted(checker.getName(), violated ? "VIOLATED" : "ok"));
    }
    violations.forEach(violation -> lines.add(violation.toString()));
    lines.add(violations.size() + " violations");
    return String.join("\n", lines) + "\n";
  }
}
