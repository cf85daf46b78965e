package dev.millrace.systemtests;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every Java example on a cluster, against answers computed from the events' objects. */
class JavaExamplesIT {
  private static final List<String> COLUMNS =
      List.of(
          "event_id",
          "timestamp",
          "event_type",
          "campaign_id",
          "creative_id",
          "publisher",
          "user_id",
          "country",
          "device",
          "cost_micros",
          "page_url",
          "user_agent");

  private record Event(
      String id,
      Instant time,
      boolean isClick,
      String campaign,
      String publisher,
      String user,
      long costMicros,
      List<String> pathSegments) {
    List<String> getFields() {
      return List.of(
          id,
          time.toString(),
          isClick ? "click" : "impression",
          campaign,
          "cr1",
          publisher,
          user,
          "US",
          "tv",
          Long.toString(costMicros),
          "https://" + publisher + "/" + String.join("/", pathSegments),
          "Mozilla/5.0 (KHTML, like \"Gecko\")");
    }

    String formatTsv() {
      return String.join("\t", getFields());
    }

    String formatJson() {
      ObjectNode object = JsonNodeFactory.instance.objectNode();
      for (int index = 0; index < COLUMNS.size(); index++) {
        object.put(COLUMNS.get(index), getFields().get(index));
      }
      return object.put("cost_micros", costMicros).toString();
    }
  }

  /** In time order; the input files hold them in random order. */
  private static final List<Event> EVENTS = generateEvents();

  @TempDir static Path directory;

  private static List<Event> generateEvents() {
    var random = new Random(1);
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      events.add(
          new Event(
              "e" + index,
              Instant.parse("2027-01-07T00:00:00Z").plusSeconds(20L * index),
              random.nextInt(5) == 0,
              "café,\"" + random.nextInt(12),
              "site" + random.nextInt(40),
              "u" + random.nextInt(80),
              random.nextLong(1L << 40),
              List.of("topic" + random.nextInt(9), "page" + random.nextInt(300))));
    }
    return events;
  }

  @BeforeAll
  static void writeInputs() throws IOException {
    List<Event> shuffled = new ArrayList<>(EVENTS);
    Collections.shuffle(shuffled, new Random(2));
    writeLines("tsv/clicks/a.tsv", shuffled.stream().filter(Event::isClick).map(Event::formatTsv));
    writeLines(
        "tsv/impressions/a.tsv",
        shuffled.stream().filter(event -> !event.isClick()).map(Event::formatTsv));
    writeLines("json/a.json", shuffled.stream().map(Event::formatJson));
    writeLines(
        "csv/a.csv",
        Stream.concat(Stream.of(COLUMNS), shuffled.stream().map(Event::getFields))
            .map(JavaExamplesIT::formatCsv));
  }

  private static String formatCsv(List<String> fields) {
    return fields.stream()
        .map(field -> '"' + field.replace("\"", "\"\"") + '"')
        .collect(joining(","));
  }

  private static void writeLines(String path, Stream<String> lines) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    Files.write(directory.resolve(path), lines.toList());
  }

  private static Map<String, List<Event>> groupEvents(Function<Event, String> key) {
    return EVENTS.stream().collect(groupingBy(key));
  }

  private static String formatRow(Object... columns) {
    return Stream.of(columns).map(String::valueOf).collect(joining("\t"));
  }

  private static void assertRows(
      List<String> expected, String example, String input, String... options) throws IOException {
    Path output = directory.resolve(example);
    SharedCluster.getClient()
        .runCommand(
            "run",
            SharedCluster.EXAMPLES.resolve(example + ".java"),
            List.of("--input", directory.resolve(input), "--output", output),
            List.of("--split-size", "128k"),
            List.of(options))
        .requireSuccess();
    assertThat(SharedCluster.readRows(output).stream().sorted().toList())
        .isNotEmpty()
        .isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void rollupsAgreeInEveryFormat() throws IOException {
    List<String> expected = new ArrayList<>();
    groupEvents(event -> formatRow(event.campaign(), event.time().toString().substring(0, 13)))
        .forEach(
            (key, events) -> {
              long clicks = events.stream().filter(Event::isClick).count();
              long costMicros = events.stream().mapToLong(Event::costMicros).sum();
              expected.add(formatRow(key, events.size() - clicks, clicks, costMicros));
            });
    assertRows(expected, "BillingRollup", "tsv", "--reducers=3");
    assertRows(expected, "BillingRollupPlain", "tsv", "--reducers=3");
    assertRows(expected, "BillingRollupStrings", "tsv");
    assertRows(expected, "BillingRollupCsv", "csv", "--header");
    assertRows(expected, "BillingRollupJson", "json");
  }

  @Test
  void groupsLinesByUser() throws IOException {
    assertRows(
        EVENTS.stream().map(event -> formatRow(event.user(), event.formatTsv())).toList(),
        "GroupByUser",
        "tsv");
  }

  @Test
  void countsWords() throws IOException {
    List<String> expected = new ArrayList<>();
    EVENTS.stream()
        .flatMap(event -> Stream.of(event.formatTsv().split("[ \t]")))
        .collect(groupingBy(word -> word, counting()))
        .forEach((word, count) -> expected.add(formatRow(word, count)));
    assertRows(expected, "WordCount", "tsv");
  }

  @Test
  void splitsSessions() throws IOException {
    List<List<Event>> sessions = new ArrayList<>();
    Map<String, List<Event>> openSessions = new TreeMap<>();
    for (Event event : EVENTS) {
      List<Event> session = openSessions.get(event.user());
      if (session == null || session.getLast().time().plusSeconds(1200).isBefore(event.time())) {
        session = new ArrayList<>();
        sessions.add(session);
        openSessions.put(event.user(), session);
      }
      session.add(event);
    }
    List<String> expected = new ArrayList<>();
    for (List<Event> session : sessions) {
      Event first = session.getFirst();
      long durationMillis = Duration.between(first.time(), session.getLast().time()).toMillis();
      expected.add(formatRow(first.user(), first.time(), durationMillis, session.size()));
    }
    assertRows(expected, "Sessions", "tsv", "--reducers=3", "--param", "timeout=PT20M");
  }

  @Test
  void attributesClicks() throws IOException {
    List<String> expected = new ArrayList<>();
    Map<String, Event> impressions = new TreeMap<>();
    for (Event event : EVENTS) {
      Event impression = impressions.get(event.user());
      if (!event.isClick()) {
        impressions.put(event.user(), event);
      } else if (impression != null) {
        expected.add(formatRow(event.user(), event.id(), impression.id(), impression.campaign()));
      }
    }
    assertRows(expected, "ClickAttribution", "tsv", "--reducers=3");
  }

  @Test
  void countsDistinctUsers() throws IOException {
    List<String> expected = new ArrayList<>();
    groupEvents(Event::campaign)
        .forEach(
            (campaign, events) ->
                expected.add(
                    formatRow(campaign, events.stream().map(Event::user).distinct().count())));
    assertRows(expected, "DistinctUsers", "tsv", "--reducers=3");
  }

  @Test
  void selectsMatchingLines() throws IOException {
    List<String> expected =
        EVENTS.stream().filter(event -> event.user().equals("u7")).map(Event::formatTsv).toList();
    assertRows(expected, "Grep", "tsv", "--param", "pattern=\\bu7\\b");
  }

  @Test
  void buildsInvertedIndex() throws IOException {
    Map<String, Set<String>> index = new TreeMap<>();
    for (Event event : EVENTS) {
      for (String segment : event.pathSegments()) {
        index.computeIfAbsent(segment, _ -> new TreeSet<>()).add(event.publisher());
      }
    }
    List<String> expected = new ArrayList<>();
    index.forEach(
        (segment, publishers) -> expected.add(formatRow(segment, String.join(",", publishers))));
    assertRows(expected, "InvertedIndex", "tsv", "--reducers=3");
  }
}
