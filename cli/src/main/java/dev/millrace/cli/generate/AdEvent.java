package dev.millrace.cli.generate;

/** The numbers drawn for one event. The generator reuses one instance for all events of a file. */
final class AdEvent {
  static final int WORD_COUNT = 16;
  static final int COUNTRY_COUNT = 16;
  static final int DEVICE_COUNT = 7;
  static final int MAX_PATH_LENGTH = 6;
  static final String DATE = "2027-01-07";

  final int[] pathWordIndexes = new int[MAX_PATH_LENGTH];
  long eventId;
  int millisOfDay;
  boolean isClick;
  int campaignId;
  int creativeIndex;
  int publisherWordIndex;
  int publisherNumber;
  long userId;
  int countryIndex;
  int deviceIndex;
  int costMicros;
  int pathLength;
  int pageNumber;
  int browserMajorVersion;
  int browserBuild;

  int getHour() {
    return millisOfDay / 3_600_000;
  }
}
