package dev.millrace.format.record;

import java.util.Arrays;

/**
 * Whole lines of one file, after its header. The chunk starts and ends between two records. Every
 * line ends with LF; the reader appends one to a last line that lacks it. {@code LineCursor} finds
 * the records among the lines.
 *
 * @param bytes never modified, unless passed to {@code InputSource.recycle}
 * @param start the index of the first line
 * @param end the index after the last LF
 * @param path the file's URI
 * @param fileOffset the offset of {@code bytes[start]} in the file, after decompression and
 *     decoding
 * @param tally counts the lines that are skipped
 */
@SuppressWarnings("ArrayRecordComponent") // Chunks are shared without copying and never compared.
public record InputChunk(
    byte[] bytes,
    int start,
    int end,
    String path,
    long fileOffset,
    TextLayout layout,
    InputTally tally) {
  /** {@code bytes} extends at least this far past {@code end}, with any content. */
  public static final int PADDING_BYTES = 64;

  /** The end-of-file character that {@code copy a+b} appends on Windows. */
  private static final byte CONTROL_Z = 0x1a;

  public InputChunk {
    if (bytes.length < end + PADDING_BYTES) {
      bytes = Arrays.copyOf(bytes, end + PADDING_BYTES);
    }
  }

  /**
   * Returns the index after any byte order marks, NULs and Control-Zs that start a line. The line
   * must end with an LF.
   */
  public static int skipNonText(byte[] bytes, int start) {
    int index = start;
    while (true) {
      if (bytes[index] == 0 || bytes[index] == CONTROL_Z) {
        index++;
      } else if (bytes[index] == (byte) 0xef
          && bytes[index + 1] == (byte) 0xbb
          && bytes[index + 2] == (byte) 0xbf) {
        index += 3;
      } else {
        return index;
      }
    }
  }

  /** Returns the file offset of {@code bytes[index]}. */
  public long getOffset(int index) {
    return fileOffset + (index - start);
  }

  public InputChunk withTally(InputTally newTally) {
    return new InputChunk(bytes, start, end, path, fileOffset, layout, newTally);
  }

  /** Returns the lines from index {@code newStart} to {@code newEnd}. */
  public InputChunk slice(int newStart, int newEnd) {
    return new InputChunk(bytes, newStart, newEnd, path, getOffset(newStart), layout, tally);
  }
}
