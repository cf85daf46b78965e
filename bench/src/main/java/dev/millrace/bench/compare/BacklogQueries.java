package dev.millrace.bench.compare;

import static dev.millrace.bench.compare.Query.Style.PARQUET;
import static dev.millrace.bench.compare.Query.Style.STRINGS;
import static dev.millrace.bench.compare.Query.Style.TEXT;

import java.util.List;
import java.util.stream.IntStream;

/** The rollups and filters of one night. */
final class BacklogQueries {
  private static final int HOUR = Query.TIMESTAMP_FIELD;
  private static final int TYPE = 2;
  private static final int CAMPAIGN = 3;
  private static final int CREATIVE = 4;
  private static final int PUBLISHER = 5;
  private static final int USER = 6;
  private static final int COUNTRY = 7;
  private static final int DEVICE = 8;

  /** 24 jobs over all the text, half of them with Strings, and 6 over the Parquet. */
  static final List<Query> LARGE =
      List.of(
          new Query(TEXT, List.of(CAMPAIGN, HOUR), TYPE, ""),
          new Query(TEXT, List.of(CAMPAIGN, DEVICE), TYPE, ""),
          new Query(TEXT, List.of(PUBLISHER, HOUR), TYPE, ""),
          new Query(TEXT, List.of(COUNTRY, DEVICE, HOUR), TYPE, ""),
          new Query(TEXT, List.of(CREATIVE), TYPE, "impression"),
          new Query(TEXT, List.of(PUBLISHER, COUNTRY), DEVICE, "mobile"),
          new Query(TEXT, List.of(CAMPAIGN, COUNTRY), TYPE, "click"),
          new Query(TEXT, List.of(CAMPAIGN), COUNTRY, "US"),
          new Query(TEXT, List.of(PUBLISHER, TYPE), TYPE, ""),
          new Query(TEXT, List.of(), USER, "0a1"),
          new Query(TEXT, List.of(), PUBLISHER, "news12"),
          new Query(TEXT, List.of(), PUBLISHER, "film7."),
          new Query(STRINGS, List.of(CAMPAIGN, HOUR), TYPE, "impression"),
          new Query(STRINGS, List.of(PUBLISHER), TYPE, ""),
          new Query(STRINGS, List.of(PUBLISHER, DEVICE), TYPE, ""),
          new Query(STRINGS, List.of(HOUR, COUNTRY, DEVICE), TYPE, ""),
          new Query(STRINGS, List.of(PUBLISHER, HOUR), DEVICE, "desktop"),
          new Query(STRINGS, List.of(CREATIVE), COUNTRY, "GB"),
          new Query(STRINGS, List.of(CAMPAIGN, DEVICE), TYPE, "click"),
          new Query(STRINGS, List.of(CAMPAIGN, COUNTRY), DEVICE, "t"),
          new Query(STRINGS, List.of(USER), USER, "7f"),
          new Query(STRINGS, List.of(), USER, "c3e"),
          new Query(STRINGS, List.of(), PUBLISHER, "sport33"),
          new Query(STRINGS, List.of(), PUBLISHER, "auto5."),
          new Query(PARQUET, List.of(CAMPAIGN), TYPE, ""),
          new Query(PARQUET, List.of(CAMPAIGN, TYPE), COUNTRY, "US"),
          new Query(PARQUET, List.of(PUBLISHER, COUNTRY), TYPE, ""),
          new Query(PARQUET, List.of(COUNTRY, DEVICE), TYPE, ""),
          new Query(PARQUET, List.of(CREATIVE), TYPE, "click"),
          new Query(PARQUET, List.of(PUBLISHER), DEVICE, "mobile"));

  /** 28 jobs over one small file. */
  static final List<Query> SMALL =
      IntStream.range(0, 28)
          .mapToObj(
              index ->
                  new Query(
                      index % 2 == 0 ? TEXT : STRINGS,
                      List.of(CAMPAIGN + index % 3),
                      USER,
                      Integer.toHexString(index / 2)))
          .toList();

  private BacklogQueries() {}
}
