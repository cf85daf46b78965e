package com.acme;

import dev.millrace.api.*;
import java.util.*;
import java.util.function.*;
import java.util.regex.Pattern;
import java.util.stream.*;

/** Hash tables, lazy statics, an enum key with a service, side files and exception messages. */
public class JdkJob implements Job<JdkJob.Kind, String> {
  public enum Kind {
    SET,
    TIE,
    CONTRACT,
    ERRORS,
    RULE;

    final String label = ServiceLoader.load(Supplier.class).findFirst().orElseThrow().get() + "";
  }

  public static class Label implements Supplier<String> {
    public String get() {
      return "label";
    }
  }

  static final class Memo {
    final Map<String, Integer> lengths = new HashMap<>();
  }

  private static Pattern separator;
  private Set<Map.Entry<String, String>> rules;
  private Memo memo;

  private static Pattern getSeparator() {
    if (separator == null) separator = Pattern.compile(",");
    return separator;
  }

  public void setUp(JobContext context) {
    rules =
        context.loadSideFile(
            "side",
            file -> Collections.unmodifiableMap(new TreeMap<>(Map.of("auto", "A"))).entrySet());
    memo = context.loadSideFile("side", file -> new Memo());
  }

  public void map(Line line, Emitter<Kind, String> output) {
    List<String> words = List.of(getSeparator().split(line.toString()));
    output.emit(Kind.SET, words.stream().collect(Collectors.toSet()).toString());
    var counts = words.stream().collect(Collectors.groupingBy(word -> word, Collectors.counting()));
    output.emit(Kind.TIE, Collections.max(counts.entrySet(), Map.Entry.comparingByValue()) + "");
    output.emit(Kind.CONTRACT, describeFailure(() -> Map.of(1, 2, 3, 4).remove(5)));
    output.emit(Kind.CONTRACT, describeFailure(() -> Set.of(words.toArray()).removeIf(x -> false)));
    output.emit(
        Kind.CONTRACT,
        describeFailure(() -> String.class.getDeclaredFields()[0].setAccessible(true))
            .split(":")[0]);
    Set<String> messages = new TreeSet<>();
    for (int count = 0; count < 30_000; count++) {
      messages.add(describeFailure(() -> line.toString().split(",")[2].length()));
    }
    output.emit(Kind.ERRORS, messages.toString());
    for (Map.Entry<String, String> rule : rules) {
      int length = memo.lengths.computeIfAbsent(line.toString(), String::length);
      if (words.contains(rule.getKey())) output.emit(Kind.RULE, rule.getValue() + length);
    }
  }

  public void reduce(Kind kind, Iterable<String> values, Output output) {
    for (String value : values) {
      switch (kind) {
        case SET -> output.write(kind.label + value);
        default -> output.write(value);
      }
    }
  }

  private static String describeFailure(Runnable action) {
    try {
      action.run();
      return "none";
    } catch (RuntimeException exception) {
      return exception.toString();
    }
  }
}
