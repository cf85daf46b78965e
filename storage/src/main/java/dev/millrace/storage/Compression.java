package dev.millrace.storage;

import java.util.Locale;

/** The compression of an input file. Only its name decides, so splits never depend on content. */
public enum Compression {
  NONE,
  GZIP,
  ZSTANDARD,
  BZIP2;

  /** Returns the compression that the extension of {@code fileName} denotes, in either case. */
  public static Compression fromFileName(String fileName) {
    int dotIndex = fileName.lastIndexOf('.');
    return switch (dotIndex < 0 ? "" : fileName.substring(dotIndex).toLowerCase(Locale.ROOT)) {
      case ".gz", ".gzip" -> GZIP;
      case ".zst", ".zstd" -> ZSTANDARD;
      case ".bz2", ".bzip2" -> BZIP2;
      default -> NONE;
    };
  }
}
