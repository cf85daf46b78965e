package dev.millrace.format.parquet;

import static dev.millrace.format.parquet.ParquetFixture.STORAGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.reader.SplitInput;
import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.InputColumns;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.manifest.ListingScope;
import dev.millrace.table.manifest.SplitPlanner;
import dev.millrace.table.predicate.RowPredicate;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Reads the selected rows of files as a job would, and runs DuckDB. */
final class FilterFixture implements AutoCloseable {
  private static final int SPLIT_BYTES = 200_000;

  /** Of all reads so far. */
  final InputTally tally = new InputTally();

  /** DuckDB's own pruning is off, so that it evaluates every row. */
  private final Connection duckDb =
      DriverManager.getConnection(
          "jdbc:duckdb:;threads=1;autoinstall_known_extensions=false;disabled_optimizers=filter_pushdown,statistics_propagation");

  FilterFixture() throws SQLException {}

  void execute(String sql) throws SQLException {
    try (var statement = duckDb.createStatement()) {
      statement.execute(sql);
    }
  }

  List<String> queryColumn(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (var statement = duckDb.createStatement();
        var rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  static List<InputFile> pinFiles(Path path, String predicate) throws IOException {
    return InputLister.pinInputs(
            STORAGE,
            List.of(StoragePath.of(path)),
            false,
            RowPredicate.parse(predicate),
            new ListingScope())
        .files();
  }

  static JobSettings createSettings(String predicate, List<Field> fields) {
    return InputOption.WHERE.addToSettings(
        InputColumns.withColumns(new JobSettings(Map.of()), 0, fields), predicate);
  }

  /** Returns the values of each row between spaces, or the message of a bad record. */
  List<String> readRows(List<InputFile> files, String predicate, List<Field> fields) {
    List<String> result = new ArrayList<>();
    var projection = new Projection(fields, false);
    for (InputSplit split : SplitPlanner.planSplits(files, SPLIT_BYTES)) {
      try (var input = new SplitInput(STORAGE, split, createSettings(predicate, fields))) {
        for (RowBatch batch; (batch = input.readBatch(projection)) != null; ) {
          int[] rows = batch.getSelectedRows();
          for (int index = 0; index < batch.getSelectedCount(); index++) {
            result.add(formatRow(batch.getRecordColumn(), rows == null ? index : rows[index]));
          }
        }
        assertThat(input.getProcessedBytes()).isEqualTo(split.getLength());
        tally.addTally(input.getTally());
      }
    }
    return result;
  }

  private static String formatRow(BatchColumn records, int row) {
    try {
      records.checkRecord(row);
      var values = new StringJoiner(" ");
      for (int index = 0; index < records.getChildCount(); index++) {
        values.add(String.valueOf(records.getChild(index).getObject(row)));
      }
      return values.toString();
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }
}
