package dev.millrace.systemtests.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** Events in the order in which they were recorded, in memory and as a file of JSON lines. */
public final class History {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** An event and its position. Checkers use only {@code index}; {@code time} matches node logs. */
  public record Entry(int index, String time, HistoryEvent event) {}

  private final Path file;
  private final List<Entry> entries = new ArrayList<>();

  public History(Path file) throws IOException {
    this.file = Files.writeString(file, "");
  }

  public synchronized void append(HistoryEvent event) {
    Entry entry = new Entry(entries.size(), Instant.now().toString(), event);
    entries.add(entry);
    try {
      Files.writeString(file, MAPPER.writeValueAsString(entry) + "\n", StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized int size() {
    return entries.size();
  }

  public synchronized <T extends HistoryEvent> List<T> listEvents(Class<T> type) {
    return entries.stream().map(Entry::event).filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the history of each job, in submission order. */
  public synchronized List<RecordedJob> splitByJob() {
    return entries.stream()
        .filter(entry -> entry.event() instanceof HistoryEvent.JobEvent)
        .collect(
            groupingBy(
                entry -> ((HistoryEvent.JobEvent) entry.event()).jobId(),
                LinkedHashMap::new,
                toList()))
        .values()
        .stream()
        .map(RecordedJob::new)
        .toList();
  }
}
