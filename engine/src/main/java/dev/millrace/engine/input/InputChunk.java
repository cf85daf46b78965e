package dev.millrace.engine.input;

/**
 * Whole lines of one file, in {@code bytes[start, end)}.
 *
 * <p>Every line ends with LF, also the last line of a file that lacks one. The consumer drops one
 * CR before each LF and skips lines that are then empty, as {@link LineCursor} does. The range is
 * never overwritten, so views of it stay valid. At least {@link #PADDING_BYTES} bytes of
 * unspecified content follow {@code end}, so vector and word loads need no tail loop.
 *
 * @param offset the offset of {@code bytes[start]} in the file, after decompression
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
public record InputChunk(byte[] bytes, int start, int end, SourceFile file, long offset) {
  public static final int PADDING_BYTES = 64;

  /** Returns the file offset of {@code bytes[index]}. */
  public long getFileOffset(int index) {
    return offset + (index - start);
  }
}
