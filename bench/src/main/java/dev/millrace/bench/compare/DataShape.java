package dev.millrace.bench.compare;

import java.util.HexFormat;
import java.util.SplittableRandom;

/** Variations of the ad events that stress other parts of an engine, for the same jobs. */
enum DataShape {
  /** The events as generated. */
  EVENTS(0),
  /** Lines of 700 bytes. */
  LONG_LINES(480),
  /** Lines of 256 KiB. */
  LARGE_VALUES(256 << 10),
  /** One campaign hour, and one user, with half of the events. */
  HOT_KEY(0),
  /** One campaign hour, and one user, with 60% of the events. */
  DOMINANT_KEY(0),
  /** One campaign hour, and one user, with all events. */
  ONE_KEY(0),
  /** A campaign and a user for each event. */
  DISTINCT_KEYS(8),
  /** Campaigns and users of more than 160 bytes, with long common prefixes. */
  LONG_KEYS(310);

  static final int EVENT_ID_FIELD = 0;
  static final int TIMESTAMP_FIELD = 1;
  static final int EVENT_TYPE_FIELD = 2;
  static final int CAMPAIGN_FIELD = 3;
  static final int USER_FIELD = 6;
  static final int COST_FIELD = 9;

  private static final int EVENT_BYTES = 219;

  private final int addedBytes;

  DataShape(int addedBytes) {
    this.addedBytes = addedBytes;
  }

  /** Returns how many bytes of events become {@code shapedBytes} of this shape. */
  long computeEventBytes(long shapedBytes) {
    return shapedBytes * EVENT_BYTES / (EVENT_BYTES + addedBytes);
  }

  /** Returns the fields of a tab-separated event in this shape. */
  String[] reshapeEvent(String line) {
    String[] fields = line.split("\t", -1);
    var random = new SplittableRandom(HexFormat.fromHexDigitsToLong(fields[EVENT_ID_FIELD]));
    switch (this) {
      case EVENTS -> {}
      case LONG_LINES, LARGE_VALUES -> {
        byte[] payload = new byte[addedBytes / 2];
        random.nextBytes(payload);
        fields[fields.length - 1] += HexFormat.of().formatHex(payload);
      }
      case HOT_KEY, DOMINANT_KEY, ONE_KEY -> {
        if (this == ONE_KEY || (this == HOT_KEY ? random.nextBoolean() : random.nextInt(5) < 3)) {
          fields[TIMESTAMP_FIELD] = "2027-01-07T12:00:00.000Z";
          fields[CAMPAIGN_FIELD] = "c5000000";
          fields[USER_FIELD] = "8000000000000000";
        }
      }
      case DISTINCT_KEYS -> {
        fields[CAMPAIGN_FIELD] = fields[EVENT_ID_FIELD];
        fields[USER_FIELD] = fields[EVENT_ID_FIELD];
      }
      case LONG_KEYS -> {
        fields[CAMPAIGN_FIELD] = lengthenKey(fields[CAMPAIGN_FIELD]);
        fields[USER_FIELD] = lengthenKey(fields[USER_FIELD]);
      }
    }
    return fields;
  }

  private static String lengthenKey(String key) {
    return "https://www.site"
        + key.charAt(key.length() - 1)
        + ".example/"
        + "catalog/archive/".repeat(8)
        + key;
  }
}
