package dev.millrace.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.filter.InputFilter;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RecordFactory;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.format.vector.RowVectors;
import dev.millrace.runtime.codec.RecordFactoryGenerator;
import dev.millrace.runtime.codec.TypeResolver;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.predicate.RowPredicate;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads the files of write_fixtures.py, and others, into records. */
public final class ParquetFixture {
  static final FileSystem STORAGE = new RoutingStorage();

  private ParquetFixture() {}

  public static byte[] readResource(String name) throws IOException {
    try (InputStream input = ParquetFixture.class.getResourceAsStream(name + ".parquet")) {
      return Objects.requireNonNull(input, name).readAllBytes();
    }
  }

  static InputFile writeFile(Path path, byte[] content) throws IOException {
    Files.createDirectories(path.getParent());
    return InputLister.pinInputs(STORAGE, List.of(StoragePath.of(Files.write(path, content))))
        .files()
        .getFirst();
  }

  static InputSplit.Range getWholeRange(InputFile file) {
    return new InputSplit.Range(file, 0, file.length());
  }

  static <T> List<T> readRecords(InputFile file, Class<T> type) throws IOException {
    return readRecords(STORAGE, getWholeRange(file), type, 1 << 20);
  }

  static <T> List<T> readRecords(
      FileSystem storage, InputSplit.Range range, Class<T> type, int bufferBytes)
      throws IOException {
    DataType dataType = TypeResolver.resolveClass(type, "input");
    RecordFactory factory = RecordFactoryGenerator.generateFactory(dataType);
    var projection =
        new Projection(RecordFactoryGenerator.describeField(dataType).children(), true);
    var vectors = new RowVectors(projection.fields());
    List<T> records = new ArrayList<>();
    try (var reader =
        ParquetReader.open(
            storage, range, projection, InputFilter.of(RowPredicate.TRUE), bufferBytes)) {
      for (RowBatch batch = reader.readNext(); batch != null; batch = reader.readNext()) {
        vectors.bindBatch(batch, true);
        for (int row = 0; row < batch.getRowCount(); row++) {
          records.add(type.cast(factory.createObject(batch.getRecordColumn(), row, vectors)));
        }
      }
      assertThat(reader.getProcessedBytes()).isEqualTo(range.length());
    }
    return records;
  }
}
