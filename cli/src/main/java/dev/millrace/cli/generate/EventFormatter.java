package dev.millrace.cli.generate;

import java.util.HexFormat;

/** Formats events as lines of ASCII text, without a line terminator. Not thread-safe. */
final class EventFormatter {
  private static final String[] COLUMNS = {
    "event_id", "timestamp", "event_type", "campaign_id", "creative_id", "publisher",
    "user_id", "country", "device", "cost_micros", "page_url", "user_agent"
  };
  private static final int COST_COLUMN_INDEX = 9;
  private static final String[] WORDS = {
    "news", "sport", "tech", "food", "travel", "auto", "music", "film",
    "health", "money", "game", "style", "home", "daily", "world", "local"
  };
  private static final String[] COUNTRIES = {
    "US", "US", "US", "US", "US", "GB", "GB", "DE", "FR", "IN", "IN", "BR", "JP", "CA", "AU", "MX"
  };
  private static final String[] DEVICES = {
    "mobile", "mobile", "mobile", "desktop", "desktop", "tablet", "tv"
  };

  /** Indexed in parallel with {@link #DEVICES}. */
  private static final String[] USER_AGENT_PREFIXES = {
    "Mozilla/5.0 (iPhone; iOS 19_2) Safari/",
    "Mozilla/5.0 (Linux; Android 16; Pixel 9) Chrome/",
    "Mozilla/5.0 (Android 15) Firefox/",
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) Chrome/",
    "Mozilla/5.0 (Macintosh; Mac OS X 15_7) Safari/",
    "Mozilla/5.0 (iPad; OS 19_2) Safari/",
    "Roku/DVP-"
  };

  /** The text before each column's value, and then the text after the last value. */
  private final String[] separators = new String[COLUMNS.length + 1];

  private final StringBuilder line = new StringBuilder();
  private int columnIndex;

  EventFormatter(EventFormat format) {
    String previousQuote = "";
    for (int index = 0; index < COLUMNS.length; index++) {
      String quote = format == EventFormat.TSV || index == COST_COLUMN_INDEX ? "" : "\"";
      String delimiter =
          switch (format) {
            case TSV -> index == 0 ? "" : "\t";
            case CSV -> index == 0 ? "" : ",";
            case JSON -> (index == 0 ? "{\"" : ",\"") + COLUMNS[index] + "\":";
          };
      separators[index] = previousQuote + delimiter + quote;
      previousQuote = quote;
    }
    separators[COLUMNS.length] = previousQuote + (format == EventFormat.JSON ? "}" : "");
  }

  static String formatCsvHeader() {
    return String.join(",", COLUMNS);
  }

  String formatEvent(AdEvent event) {
    line.setLength(0);
    columnIndex = 0;
    appendHex(startColumn(), event.eventId);
    appendDigits(startColumn().append(AdEvent.DATE).append('T'), event.getHour(), 2);
    appendDigits(line.append(':'), event.millisOfDay / 60_000 % 60, 2);
    appendDigits(line.append(':'), event.millisOfDay / 1_000 % 60, 2);
    appendDigits(line.append('.'), event.millisOfDay % 1_000, 3);
    line.append('Z');
    startColumn().append(event.isClick ? "click" : "impression");
    appendDigits(startColumn().append('c'), event.campaignId, 7);
    appendDigits(startColumn().append("cr"), event.campaignId * 10 + event.creativeIndex, 8);
    appendPublisher(startColumn(), event);
    appendHex(startColumn(), event.userId);
    startColumn().append(COUNTRIES[event.countryIndex]);
    startColumn().append(DEVICES[event.deviceIndex]);
    startColumn().append(event.costMicros);
    appendPublisher(startColumn().append("https://"), event);
    for (int index = 0; index < event.pathLength; index++) {
      line.append('/').append(WORDS[event.pathWordIndexes[index]]);
    }
    line.append('/').append(event.pageNumber);
    startColumn().append(USER_AGENT_PREFIXES[event.deviceIndex]).append(event.browserMajorVersion);
    line.append(".0.").append(event.browserBuild);
    return line.append(separators[COLUMNS.length]).toString();
  }

  private StringBuilder startColumn() {
    return line.append(separators[columnIndex++]);
  }

  private static void appendPublisher(StringBuilder text, AdEvent event) {
    text.append(WORDS[event.publisherWordIndex]).append(event.publisherNumber).append(".example");
  }

  /** Appends {@code value} padded with zeros to {@code width} digits. */
  static void appendDigits(StringBuilder text, int value, int width) {
    for (int digitCount = 1, limit = 10; digitCount < width; digitCount++, limit *= 10) {
      if (value < limit) {
        text.append('0');
      }
    }
    text.append(value);
  }

  private static void appendHex(StringBuilder text, long value) {
    text.append(HexFormat.of().toHexDigits(value));
  }
}
