package dev.millrace.bench.compare;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A job over generated events. It selects the events whose {@code filterField} starts with {@code
 * filterPrefix}. With {@code keyFields} it writes each key's event count and cost; without them,
 * the selected lines. Fields are named by index, and the timestamp as a key means the hour of the
 * day.
 */
record Query(Style style, List<Integer> keyFields, int filterField, String filterPrefix) {
  static final int TIMESTAMP_FIELD = 1;
  static final int COST_FIELD = 9;
  private static final List<String> COLUMNS =
      List.of(
          "eventId",
          "timestamp",
          "eventType",
          "campaignId",
          "creativeId",
          "publisher",
          "userId",
          "country",
          "device");

  /** How Millrace's job is written. */
  enum Style {
    /** {@code Text} views and declared sums. */
    TEXT,
    /** {@code String.split}, {@code String} keys and values, and no combiner. */
    STRINGS,
    /** An input record and declared sums. */
    PARQUET
  }

  String formatJavaSource(String className) {
    return "import dev.millrace.api.*;\npublic class "
        + className
        + " implements "
        + (keyFields.isEmpty()
            ? formatFilter()
            : style == Style.STRINGS ? formatStringRollup() : formatSumRollup(className));
  }

  private String formatFilter() {
    return """
        MapOnlyJob<%1$s, Void> {
          public void map(Line line, Emitter<%1$s, Void> output) {
            %2$s output.emit(line.%3$s(), null);
          }
        }
        """
        .formatted(
            style == Style.STRINGS ? "String" : "Text",
            formatCondition(),
            style == Style.STRINGS ? "toString" : "getText");
  }

  private String formatStringRollup() {
    return """
        Job<String, String> {
          public void map(Line line, Emitter<String, String> output) {
            %s output.emit(%s, %s);
          }

          public void reduce(String key, Iterable<String> costs, Output output) {
            long eventCount = 0;
            long totalCost = 0;
            for (String cost : costs) {
              eventCount++;
              totalCost += Long.parseLong(cost);
            }
            output.write(eventCount + "\\t" + totalCost);
          }
        }
        """
        .formatted(
            formatCondition(),
            joinKeyFields(" + \"\\t\" + ", this::formatField),
            formatField(COST_FIELD));
  }

  private String formatSumRollup(String className) {
    String columns =
        Stream.concat(
                keyFields.stream(), Stream.of(filterField).filter(_ -> !filterPrefix.isEmpty()))
            .distinct()
            .map(field -> "Text " + COLUMNS.get(field))
            .collect(Collectors.joining(", "));
    return """
        Mapper<%2$s, %1$s.Key, %1$s.Totals> {
          record Event(%3$s, long costMicros) {}
          record Key(%4$s) {}
          record Totals(@Sum long eventCount, @Sum long cost) {}

          public void map(%2$s line, Emitter<Key, Totals> output) {
            %5$s output.emit(new Key(%6$s), new Totals(1, %7$s));
          }
        }
        """
        .formatted(
            className,
            style == Style.PARQUET ? className + ".Event" : "Line",
            columns,
            joinKeyFields(", ", field -> "Text " + COLUMNS.get(field)),
            formatCondition(),
            joinKeyFields(", ", this::formatField),
            style == Style.PARQUET
                ? "line.costMicros()"
                : formatField(COST_FIELD) + ".parseLong()");
  }

  private String formatCondition() {
    return (style == Style.STRINGS ? "String[] fields = line.toString().split(\"\\t\"); " : "")
        + (filterPrefix.isEmpty()
            ? ""
            : "if (" + formatField(filterField) + ".startsWith(\"" + filterPrefix + "\"))");
  }

  private String formatField(int field) {
    String value =
        switch (style) {
          case TEXT -> "line.getField(" + field + ")";
          case STRINGS -> "fields[" + field + "]";
          case PARQUET -> "line." + COLUMNS.get(field) + "()";
        };
    return field == TIMESTAMP_FIELD ? value + ".substring(11, 13)" : value;
  }

  String joinKeyFields(String separator, Function<Integer, String> formatter) {
    return keyFields.stream().map(formatter).collect(Collectors.joining(separator));
  }
}
