package dev.millrace.format.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.format.vector.TextSpellings;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** What is computed once for a dictionary of valid UTF-8, instead of once for each row. */
final class StringCache {
  /** The strings of a longer dictionary take too much memory. */
  private static final int MAX_CACHED_BYTES = 256 << 10;

  /** What {@link TextSpellings} would record for all entries together. */
  final int noncanonicalTypeMask;

  private final byte[] page;
  private final int cachedBytes;

  /** ASCII is also Latin-1, whose decoder only copies. */
  private final Charset charset;

  /** No two entries start within {@code 2^indexShift} bytes, so each has an index of its own. */
  private final int indexShift;

  /** Allocated on first use, because a {@code Text} field needs none. */
  private @Nullable String[] strings = {};

  /** Takes the {@code count} entries at the ascending {@code ranges} of {@code page}. */
  StringCache(byte[] page, long[] ranges, int count) {
    var spellings = new TextSpellings();
    int minDistance = Integer.MAX_VALUE;
    int previousStart = -MAX_CACHED_BYTES;
    for (int index = 0; index < count; index++) {
      int start = ByteRange.getStart(ranges[index]);
      spellings.observeParquetString(page, start, ByteRange.getEnd(ranges[index]));
      minDistance = Math.clamp((long) start - previousStart, 1, minDistance);
      previousStart = start;
    }
    this.page = page;
    charset = PageSequence.areAscii(page, ranges, count) ? ISO_8859_1 : UTF_8;
    noncanonicalTypeMask = spellings.getNoncanonicalTypeMask();
    // Loading a string that is in no processor cache costs more than creating it.
    cachedBytes =
        count > DictionaryDecoder.MAX_CACHED_ENTRY_COUNT
            ? -1
            : Math.clamp(previousStart, 0, MAX_CACHED_BYTES);
    indexShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(minDistance));
  }

  String getString(long range) {
    if (cachedBytes < 0) {
      return decodeString(range);
    }
    int index = ByteRange.getStart(range) >>> indexShift;
    String string = index < strings.length ? strings[index] : null;
    return string != null ? string : createString(range, index);
  }

  private String decodeString(long range) {
    int start = ByteRange.getStart(range);
    return new String(page, start, ByteRange.getEnd(range) - start, charset);
  }

  private String createString(long range, int index) {
    String string = decodeString(range);
    if (strings.length == 0) {
      strings = new String[(cachedBytes >>> indexShift) + 1];
    }
    if (index < strings.length) {
      strings[index] = string;
    }
    return string;
  }
}
