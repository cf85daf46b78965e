package dev.millrace.engine.input;

import dev.millrace.engine.program.InputChunk;
import dev.millrace.storage.Compression;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the lines that one range of one file owns, and separates the file's header from them. */
final class RangeReader implements RangeSource<InputChunk> {
  private static final int HEADER_CHUNK_BYTES = 4096;

  private final InputSplit.Range range;
  private final StoredBytes stored;
  private final InputStream content;
  private final LineChunker chunker;
  private boolean headerPending;
  private byte @Nullable [] header;
  private long headerEndOffset;

  /** Opens a range. One that starts inside the file first reads the header from offset 0. */
  static RangeReader open(
      Storage storage, InputSplit.Range range, boolean hasHeader, LineChunker.Limits limits)
      throws IOException {
    long rangeEndOffset = range.offset() + range.length();
    if (!hasHeader || range.offset() == 0) {
      return new RangeReader(storage, range, range.offset(), rangeEndOffset, hasHeader, limits);
    }
    var wholeFile = new InputSplit.Range(range.file(), 0, range.file().length());
    var headerLimits = new LineChunker.Limits(HEADER_CHUNK_BYTES, limits.maxLineBytes());
    var headerReader = new RangeReader(storage, wholeFile, 0, 0, true, headerLimits);
    try (headerReader) {
      headerReader.readHeader();
    }
    long startOffset = Math.max(range.offset(), headerReader.headerEndOffset);
    var reader =
        new RangeReader(
            storage,
            range,
            Math.min(startOffset, wholeFile.length()),
            rangeEndOffset,
            false,
            limits);
    reader.header = headerReader.header;
    return reader;
  }

  private RangeReader(
      Storage storage,
      InputSplit.Range range,
      long startOffset,
      long expectedEndOffset,
      boolean headerPending,
      LineChunker.Limits limits)
      throws IOException {
    this.range = range;
    this.headerPending = headerPending;
    InputFile file = range.file();
    boolean compressed = file.getCompression() != Compression.NONE;
    if (compressed && range.length() != file.length()) {
      throw new InvalidInputException(file.path().toString(), "a compressed file cannot be split");
    }
    stored =
        new StoredBytes(storage, file, LineChunker.getStreamOffset(startOffset), expectedEndOffset);
    try {
      content = compressed ? new DecompressedBytes(file, stored) : stored;
    } catch (IOException e) {
      stored.close();
      throw e;
    }
    long endOffset = compressed ? Long.MAX_VALUE : range.offset() + range.length();
    chunker = new LineChunker(content, file.path().toString(), startOffset, endOffset, limits);
  }

  @Override
  public @Nullable InputChunk readNext() throws IOException {
    InputChunk chunk = headerPending ? readHeader() : null;
    if (chunk == null) {
      chunk = chunker.readChunk();
    }
    return chunk == null || header == null ? chunk : sliceChunk(chunk, chunk.start());
  }

  void recycleChunk(InputChunk chunk) {
    chunker.recycleChunk(chunk);
  }

  @Override
  public long getProcessedBytes() {
    return Math.clamp(stored.getOffset() - range.offset(), 0, range.length());
  }

  @Override
  public void close() throws IOException {
    content.close();
  }

  /** Consumes the first non-blank line. Returns the rest of its chunk, or null if that is empty. */
  private @Nullable InputChunk readHeader() throws IOException {
    headerPending = false;
    for (InputChunk chunk = chunker.readChunk(); chunk != null; chunk = chunker.readChunk()) {
      var lines = new LineCursor(chunk);
      if (lines.advance()) {
        header = Arrays.copyOfRange(chunk.bytes(), lines.getStart(), lines.getEnd());
        InputChunk rest = sliceChunk(chunk, lines.getNextStart());
        headerEndOffset = rest.fileOffset();
        return rest.start() < rest.end() ? rest : null;
      }
    }
    return null;
  }

  private InputChunk sliceChunk(InputChunk chunk, int start) {
    long fileOffset = chunk.fileOffset() + (start - chunk.start());
    return new InputChunk(chunk.bytes(), start, chunk.end(), chunk.path(), fileOffset, header);
  }
}
