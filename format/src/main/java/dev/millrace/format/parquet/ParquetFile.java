package dev.millrace.format.parquet;

import dev.millrace.format.vector.NullDirectory;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.PinnedFile;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** An open file with its footer, which several sets of columns may read in turn. */
final class ParquetFile {
  /**
   * A row group with rows.
   *
   * @param midpoint the offset that decides which split owns it
   */
  record Group(RowGroup metadata, int index, long firstRowIndex, long midpoint) {
    long getRowCount() {
      return metadata.getNum_rows();
    }

    ColumnChunk getChunk(SchemaNode leaf) {
      return metadata.getColumns().get(leaf.firstLeafIndex);
    }
  }

  final InputFile input;
  final PinnedFile content;
  final FileMetaData metadata;
  final SchemaNode schema;
  final WriterCalendar calendar;
  final NullDirectory nullDirectory;

  ParquetFile(InputFile input, PinnedFile content) throws IOException {
    this(input, content, Footer.readMetadata(content, input.length()));
  }

  ParquetFile(InputFile input, PinnedFile content, FileMetaData metadata) {
    this.input = input;
    this.content = content;
    this.metadata = metadata;
    schema = SchemaNode.parseSchema(metadata.getSchema());
    calendar = WriterCalendar.fromMetadata(metadata);
    nullDirectory = NullDirectory.forParquet(metadata.getCreated_by());
  }

  static StorageException createFailure(
      StoragePath path, String location, InvalidParquetException cause) {
    return new StorageException(
        "Cannot read " + path + ": " + location + cause.getMessage(), cause);
  }

  /** A writer that had no rows may not have known the columns. */
  boolean hasRows() {
    return metadata.getRow_groups().stream().anyMatch(group -> group.getNum_rows() != 0);
  }

  /** Returns the groups whose midpoints lie in a range of the file. */
  List<Group> listGroups(long offset, long length) {
    List<Group> owned = new ArrayList<>();
    long firstRowIndex = 0;
    for (int index = 0; index < metadata.getRow_groups().size(); index++) {
      RowGroup group = metadata.getRow_groups().get(index);
      if (group.getNum_rows() != 0) {
        InvalidParquetException.check(
            group.getNum_rows() > 0 && group.getColumnsSize() == schema.getLeafCount(),
            "a row group does not match the schema");
        long midpoint = Footer.findMidpoint(group, input.length());
        if (midpoint >= offset && midpoint - offset < length) {
          owned.add(new Group(group, index, firstRowIndex, midpoint));
        }
        firstRowIndex += group.getNum_rows();
      }
    }
    InvalidParquetException.check(
        firstRowIndex >= metadata.getNum_rows(),
        "the row groups hold fewer rows than the footer counts");
    return owned;
  }
}
