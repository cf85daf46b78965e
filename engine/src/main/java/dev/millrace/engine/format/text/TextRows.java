package dev.millrace.engine.format.text;

import dev.millrace.engine.input.RangeSource;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.InputTally;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.table.Column;
import dev.millrace.engine.table.Projection;
import dev.millrace.engine.table.RowBatch;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a range of CSV, TSV or JSON lines as typed rows. It is also its own latest batch. */
public final class TextRows implements RangeSource<RowBatch>, RowBatch {
  private final RangeReader reader;
  private final LineScanner scanner;
  private final int dialect;

  /** Null if the file has neither a header nor a record. */
  private final @Nullable BlockColumn records;

  private @Nullable LineBlock block;

  private TextRows(RangeReader reader, StoragePath file, Projection projection) throws IOException {
    TextLayout layout = reader.getLayout();
    this.reader = reader;
    scanner = new LineScanner(new ChunkSource(reader), !projection.mayRetainViews());
    dialect = Dialect.ofLayout(layout);
    if (layout.syntax() == Syntax.JSON) {
      records = JsonLineColumn.bindFields(file, layout, projection.fields());
    } else {
      records =
          layout.header() == null
              ? null
              : DelimitedRecordColumn.bindFields(
                  file, layout, layout.header(), projection.fields());
    }
  }

  /**
   * Opens a range.
   *
   * @throws dev.millrace.engine.table.SchemaException if its header lacks a column
   */
  public static TextRows open(
      Storage storage,
      InputSplit.Range range,
      TextOptions options,
      Projection projection,
      InputTally tally)
      throws IOException {
    RangeReader reader = RangeReader.open(storage, range, options, tally);
    try {
      return new TextRows(reader, range.file().path(), projection);
    } catch (IOException e) {
      reader.close();
      throw e;
    }
  }

  @Override
  public @Nullable RowBatch readNext() throws IOException {
    for (block = readBlock(); block != null; block = readBlock()) {
      block.file.requestedDialect = dialect;
      if (records != null && block.getLineCount() > 0) {
        records.startBlock(block);
        return this;
      }
    }
    return null;
  }

  @Override
  public long getProcessedBytes() {
    return reader.getProcessedBytes();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  @Override
  public int getRowCount() {
    return Objects.requireNonNull(block).getLineCount();
  }

  @Override
  public Column getRecordColumn() {
    return Objects.requireNonNull(records);
  }

  @Override
  public String getUri() {
    return Objects.requireNonNull(block).getUri();
  }

  @Override
  public long getOffset(int row) {
    return Objects.requireNonNull(block).getLine(row).getOffset();
  }

  @Override
  public byte[] formatRecord(int row) {
    return Objects.requireNonNull(block).getLine(row).toByteArray();
  }

  private @Nullable LineBlock readBlock() throws IOException {
    try {
      return scanner.readBlock();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private record ChunkSource(RangeReader reader) implements InputSource {
    @Override
    public @Nullable InputChunk readChunk() {
      try {
        return reader.readNext();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void recycle(InputChunk chunk) {
      reader.recycleChunk(chunk);
    }
  }
}
