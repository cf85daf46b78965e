package dev.millrace.bench.compare;

import dev.millrace.cli.generate.EventFormat;

/** The forms in which events are generated. */
enum InputKind {
  TSV(EventFormat.TSV),
  /** One file of 1 MB. */
  TINY(EventFormat.TSV),
  GZIP(EventFormat.TSV),
  CSV(EventFormat.CSV),
  /** Converted from TSV by DuckDB, with Zstandard and its other defaults. */
  PARQUET(EventFormat.TSV),
  /** Impressions, clicks and campaigns, which DuckDB generates as Parquet. */
  BILLING(EventFormat.TSV),
  JSON(EventFormat.JSON);

  final EventFormat format;

  InputKind(EventFormat format) {
    this.format = format;
  }
}
