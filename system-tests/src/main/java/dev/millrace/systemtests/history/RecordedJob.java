package dev.millrace.systemtests.history;

import dev.millrace.systemtests.history.HistoryEvent.JobSubmitted;
import dev.millrace.systemtests.history.HistoryEvent.OutcomeReported;
import dev.millrace.systemtests.history.HistoryEvent.OutputObserved;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** One job's entries, of which the first is its submission. */
public record RecordedJob(List<History.Entry> entries) {
  public JobSubmitted getSubmission() {
    return (JobSubmitted) entries.getFirst().event();
  }

  public <T extends HistoryEvent> List<T> listEvents(Class<T> type) {
    return entries.stream()
        .map(History.Entry::event)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /** Returns each distinct content that a reader has seen in the output directory. */
  public List<OutputSnapshot> listVisibleOutputs() {
    return listEvents(OutputObserved.class).stream()
        .flatMap(observation -> Stream.ofNullable(observation.output()))
        .distinct()
        .toList();
  }

  /** Returns the index of the first report that the job is committed. */
  public OptionalInt findCommitIndex() {
    return entries.stream()
        .filter(entry -> entry.event() instanceof OutcomeReported outcome && outcome.committed())
        .mapToInt(History.Entry::index)
        .findFirst();
  }

  public boolean isReportedFailed() {
    return listEvents(OutcomeReported.class).stream().anyMatch(outcome -> !outcome.committed());
  }
}
