package dev.millrace.engine.program;

import org.jspecify.annotations.Nullable;

/**
 * Whole lines of one file, without its byte order mark or header line. Every line ends with LF; the
 * reader appends one to a last line that lacks it. The program strips one CR before the LF and
 * skips lines that are then empty.
 *
 * @param bytes never modified, unless passed to {@link InputSource#recycle}
 * @param start the index of the first line
 * @param end the index after the last LF
 * @param path the file's URI
 * @param fileOffset the offset of {@code bytes[start]} in the file, after decompression
 * @param header the file's header line without its terminator, if the job has the header option
 */
@SuppressWarnings("ArrayRecordComponent") // Chunks are shared without copying and never compared.
public record InputChunk(
    byte[] bytes, int start, int end, String path, long fileOffset, byte @Nullable [] header) {
  /**
   * Programs are fastest when {@code bytes} extends this far past {@code end}, with any content.
   */
  public static final int PADDING_BYTES = 64;
}
