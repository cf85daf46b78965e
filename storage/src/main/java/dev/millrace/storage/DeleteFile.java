package dev.millrace.storage;

import java.util.List;

/** A file that deletes rows of an Iceberg data file. It is pinned like any input file. */
public sealed interface DeleteFile {
  InputFile file();

  /**
   * A Parquet file of paths and row positions.
   *
   * @param dataFileLocation the data file's path exactly as the table's manifest spells it
   */
  record Positions(InputFile file, String dataFileLocation) implements DeleteFile {}

  /** A {@code deletion-vector-v1} blob in a Puffin file. */
  record Vector(InputFile file, long contentOffset, long contentBytes) implements DeleteFile {}

  /** A Parquet file of rows, each of which deletes all rows with its values in some fields. */
  record Equality(InputFile file, List<Integer> fieldIds) implements DeleteFile {}
}
