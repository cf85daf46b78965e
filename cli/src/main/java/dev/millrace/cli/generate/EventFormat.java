package dev.millrace.cli.generate;

/** How an event is written as one line. */
public enum EventFormat {
  /** Tab-separated fields. */
  TSV,
  /** Comma-separated fields, all quoted except the cost, after a header line. */
  CSV,
  /** One JSON object. */
  JSON
}
