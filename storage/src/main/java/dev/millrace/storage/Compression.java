package dev.millrace.storage;

import java.util.List;
import java.util.Locale;

/**
 * The compression of a file. Splits are planned by the one that its name denotes, never by content.
 */
public enum Compression {
  NONE(""),
  GZIP(".gz", ".gzip"),
  ZSTANDARD(".zst", ".zstd"),
  BZIP2(".bz2", ".bzip2"),
  SNAPPY(".snappy", ".sz"),
  LZ4(".lz4"),
  DEFLATE(".deflate");

  @SuppressWarnings("ImmutableEnumChecker") // The result of List.of.
  private final List<String> suffixes;

  Compression(String... suffixes) {
    this.suffixes = List.of(suffixes);
  }

  /** Returns the compression that the extension of {@code fileName} denotes, in either case. */
  public static Compression fromFileName(String fileName) {
    int dotIndex = fileName.lastIndexOf('.');
    String suffix = dotIndex < 0 ? "" : fileName.substring(dotIndex).toLowerCase(Locale.ROOT);
    for (Compression compression : values()) {
      if (compression.suffixes.contains(suffix)) {
        return compression;
      }
    }
    return NONE;
  }

  /** Returns the suffix of an output file's name. */
  public String getFileSuffix() {
    return suffixes.getFirst();
  }
}
