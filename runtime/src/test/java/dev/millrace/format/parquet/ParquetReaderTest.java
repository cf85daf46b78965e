package dev.millrace.format.parquet;

import static dev.millrace.format.parquet.ParquetFixture.STORAGE;
import static dev.millrace.format.parquet.ParquetFixture.getWholeRange;
import static dev.millrace.format.parquet.ParquetFixture.readRecords;
import static dev.millrace.format.parquet.ParquetFixture.readResource;
import static dev.millrace.format.parquet.ParquetFixture.writeFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.api.Text;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.parquet.FixtureRows.Row;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.SchemaException;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.PinnedFile;
import dev.millrace.storage.StorageException;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.manifest.SplitPlanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.GeometryType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.VariantType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ParquetReaderTest {
  record Name(Optional<Text> name, int id) {}

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pyarrow-default",
        "pyarrow-plain",
        "pyarrow-dictionary-overflow",
        "pyarrow-delta",
        "pyarrow-byte-stream-split",
        "duckdb-v1",
        "duckdb-v2",
        "spark-default",
        "spark-v2",
        "spark-legacy"
      })
  void readsEachWriterAndEncodingThroughAnyWindow(String name) throws IOException {
    InputSplit.Range range = getWholeRange(copyFixture(name));
    for (int bufferBytes : new int[] {1, 500, 1 << 20}) {
      assertThat(readRecords(STORAGE, range, Row.class, bufferBytes))
          .containsExactlyElementsOf(FixtureRows.createRows());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "snappy", "gzip", "brotli", "lz4", "zstd"})
  void readsEachCodec(String codec) throws IOException {
    assertThat(readRecords(copyFixture("codec-" + codec), Name.class))
        .isEqualTo(
            IntStream.range(0, 100)
                .mapToObj(index -> new Name(FixtureRows.createRow(index).name(), index))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pyarrow-default",
        "pyarrow-plain",
        "pyarrow-dictionary-overflow",
        "spark-default"
      })
  void stringsEqualTextsInEveryDictionary(String fixtureName) throws IOException {
    record StringName(Optional<String> name) {}

    assertThat(readRecords(copyFixture(fixtureName), StringName.class))
        .isEqualTo(
            FixtureRows.createRows().stream()
                .map(row -> new StringName(row.name().map(Text::toString)))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {97, 1000, 9001})
  void eachRowGroupBelongsToOneSplit(int splitBytes) throws IOException {
    List<Integer> ids = new ArrayList<>();
    int ownerCount = 0;
    for (InputSplit split :
        SplitPlanner.planSplits(List.of(copyFixture("pyarrow-plain")), splitBytes)) {
      List<Name> records = readRecords(STORAGE, split.ranges().getFirst(), Name.class, 1 << 20);
      records.forEach(record -> ids.add(record.id()));
      ownerCount += records.isEmpty() ? 0 : 1;
    }
    assertThat(ids).isEqualTo(IntStream.range(0, FixtureRows.ROW_COUNT).boxed().toList());
    assertThat(ownerCount).isGreaterThan(1);
  }

  @Test
  void readsOnlyTheFooterAndTheProjectedChunks() throws IOException {
    InputFile file = copyFixture("pyarrow-plain");
    PinnedFile pinned = STORAGE.openPinnedFile(file);
    List<FileRange> requested = new ArrayList<>();
    PinnedFile recorder =
        ranges -> {
          requested.addAll(ranges);
          return pinned.openRanges(ranges);
        };
    var storage =
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, _, _) -> recorder);
    readRecords(storage, getWholeRange(file), Name.class, 1 << 20);
    assertThat(requested.removeFirst().getEnd()).isEqualTo(file.length());
    assertThat(requested.stream().mapToLong(FileRange::length).sum())
        .isEqualTo(
            Footer.readMetadata(pinned, file.length()).getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .map(ColumnChunk::getMeta_data)
                .filter(
                    chunk -> Set.of("id", "name").contains(chunk.getPath_in_schema().getFirst()))
                .mapToLong(ColumnMetaData::getTotal_compressed_size)
                .sum());
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.spark.version, 2.4.8, true",
    "org.apache.spark.sql.parquet.row.metadata, {}, true",
    "org.apache.spark.legacyDateTime, '', true",
    "writer.date.proleptic, false, true",
    "org.apache.spark.version, 3.5.1, false"
  })
  void refusesOldDatesOnlyInTheHybridCalendar(String key, String value, boolean isHybrid)
      throws IOException {
    record Recent(LocalDate recentDay) {}
    record Old(LocalDate oldDay) {}
    record OldTime(Instant oldTime) {}
    InputFile file =
        rewriteFooter(
            "pyarrow-old-dates",
            metadata -> metadata.setKey_value_metadata(List.of(new KeyValue(key).setValue(value))));

    assertThat(readRecords(file, Recent.class))
        .containsExactly(new Recent(LocalDate.of(1582, 10, 15)));
    if (isHybrid) {
      assertThatThrownBy(() -> readRecords(file, Old.class)).hasMessageContaining("1582-10-15");
      assertThatThrownBy(() -> readRecords(file, OldTime.class)).hasMessageContaining("1900-01-01");
    } else {
      assertThat(readRecords(file, Old.class)).containsExactly(new Old(LocalDate.of(1582, 10, 4)));
    }
  }

  @Test
  void absentColumnsComeFromDirectoriesOrAreEmpty() throws IOException {
    record Position(Optional<Long> z) {}
    record Evolved(
        int id,
        LocalDate dt,
        String adServer,
        Optional<Text> region,
        Optional<Long> added,
        Optional<Position> position) {}
    Path path =
        directory.resolve(
            "id=9/dt=2027-01-07/ad_server=a%2Fb%/region=__HIVE_DEFAULT_PARTITION__/x.parquet");
    List<Evolved> records =
        readRecords(writeFile(path, readResource("spark-default")), Evolved.class);
    Optional<Position> position = Optional.of(new Position(Optional.empty()));
    assertThat(records.getFirst())
        .isEqualTo(
            new Evolved(
                0, LocalDate.of(2027, 1, 7), "a/b%", Optional.empty(), Optional.empty(), position));
    assertThat(records.get(1).position()).isEmpty();
  }

  @Test
  void recordWithoutStoredColumnsCountsRows() throws IOException {
    record Nothing() {}
    assertThat(readRecords(copyFixture("pyarrow-plain"), Nothing.class))
        .hasSize(FixtureRows.ROW_COUNT);
  }

  @Test
  void untypedFieldsHaveTheTypesOfTheFile() throws IOException {
    List<Field> fields =
        Stream.of("price", "tags", "position", "paths", "attributes")
            .map(name -> Field.of(name, DataType.Kind.ANY))
            .toList();
    try (var reader =
        ParquetReader.open(
            STORAGE, getWholeRange(copyFixture("duckdb-v1")), new Projection(fields, false))) {
      assertThat(new String(Objects.requireNonNull(reader.readNext()).formatRecord(10), UTF_8))
          .isEqualTo(
              "row 10: price=50.10, tags=[t10, null], position={x=10, label=p1},"
                  + " paths=[[], [{x=10, label=p1}]], attributes={k0=0}");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "uint32, LONG, 4294967295",
    "uint32, INT, column uint32: 4294967295 is out of the range of int",
    "uint64, DECIMAL, 18446744073709551615",
    "uint64, LONG, column uint64: 18446744073709551615 is not exactly a long",
    "int8, DOUBLE, -128.0",
    "int8, TEXT, -128",
    "odd_long, DOUBLE, column odd_long: 9007199254740993 is not exactly a double",
    "whole_double, LONG, 42",
    "tenth_double, DECIMAL, 0.1",
    "tenth_double, LONG, column tenth_double: 0.1 is not exactly a long",
    "nan, DECIMAL, column nan: NaN is not exactly a decimal",
    "half, FLOAT, 1.5",
    "cents, DOUBLE, 12.3",
    "cents, TEXT, 12.3",
    "whole_double, TEXT, 42",
    "tenth_double, TEXT, 0.1",
    "nan, TEXT, NaN",
    "id_double, TEXT, 23850000123",
    "id_decimal, TEXT, 23850000120",
    "small_double, TEXT, 0.00001",
    "rounded_double, TEXT, column rounded_double: 1.2021000000000013E17 is too large",
    "rounded_double, LONG, column rounded_double: 1.2021000000000013E17 is too large",
    "rounded_double, DOUBLE, 1.2021000000000013E17",
    "rounded_float, LONG, column rounded_float: 1.6777216E7 is too large",
    "cents, LONG, column cents: 12.30 is not exactly a long",
    "millis, INSTANT, 1969-12-31T23:59:59.999Z",
    "nanos, INSTANT, 1969-12-31T23:59:59.999999999Z",
    "nanos, DATE, column nanos: 1969-12-31T23:59:59.999999999Z is not exactly a date",
    "midnight, DATE, 2027-01-07",
    "time, TEXT, 01:02:03.000004",
    "uuid, TEXT, 80000000-0000-0000-0000-000000000001",
    "binary, BYTES, ff00",
    "binary, TEXT, column binary: text is not valid UTF-8",
    "number_text, LONG, 17",
    "time_text, INSTANT, 2027-01-07T01:02:03Z",
    "nothing, INSTANT, column nothing: the value is null",
    "millis, LONG, 'its column millis is INT64 (TIMESTAMP), but the job reads millis as LONG'",
    "int8, LIST, 'its column int8 is INT32 (INTEGER), but'",
    "userid, LONG, the column userid is ambiguous",
    "cost, LONG, 'it has no column cost; its columns are uint32, uint64,'",
  })
  void convertsExactlyOrNamesTheProblem(String name, DataType.Kind kind, String expected)
      throws IOException {
    InputFile file = copyFixture("types");
    var projection = new Projection(List.of(Field.of(name, kind)), false);
    try (var reader = ParquetReader.open(STORAGE, getWholeRange(file), projection)) {
      BatchColumn column = Objects.requireNonNull(reader.readNext()).getRecordColumn().getChild(0);
      assertThat(readFirstValue(column, kind)).hasToString(expected);
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith(expected);
    } catch (SchemaException e) {
      assertThat(e).hasMessageStartingWith("Cannot read " + file.path() + ": " + expected);
    }
  }

  @Test
  void annotatedGroupIsNotReadAsRecordOfNulls() throws IOException {
    record Position(Optional<Long> x) {}
    record Event(Optional<Position> position) {}
    for (LogicalType type :
        List.of(LogicalType.VARIANT(new VariantType()), LogicalType.LIST(new ListType()))) {
      InputFile file =
          rewriteFooter(
              "pyarrow-default",
              metadata -> findElement(metadata, "position").setLogicalType(type));

      assertThatThrownBy(() -> readRecords(file, Event.class))
          .hasMessageContaining("its column position is a group (" + type.getSetField() + ")");
      assertThat(readRecords(file, Name.class)).hasSize(FixtureRows.ROW_COUNT);
    }
  }

  @Test
  void mapHasItsKeyAndValueByPosition() throws IOException {
    record Attributes(List<FixtureRows.Attribute> attributes) {}
    List<Attributes> expected = readRecords(copyFixture("pyarrow-default"), Attributes.class);
    InputFile renamed =
        rewriteFooter(
            "pyarrow-default",
            metadata -> {
              findElement(metadata, "key").setName("keys");
              findElement(metadata, "value").setName("values");
            });
    assertThat(readRecords(renamed, Attributes.class)).isEqualTo(expected);
  }

  @Test
  void unknownOrMisplacedLogicalTypeFailsByName() throws IOException {
    Consumer<FileMetaData> annotate =
        metadata ->
            findElement(metadata, "id").setLogicalType(LogicalType.GEOMETRY(new GeometryType()));
    InputFile misplaced = rewriteFooter("pyarrow-default", annotate);
    assertThatThrownBy(() -> readRecords(misplaced, Name.class))
        .hasMessageContaining("its column id is INT32 (GEOMETRY)");

    // Field 17 of the union becomes field 63.
    InputFile unknown =
        rewriteFooter("pyarrow-default", annotate, hex -> hex.replaceFirst("0c220000", "0c7e0000"));
    assertThatThrownBy(() -> readRecords(unknown, Name.class))
        .hasMessageContaining("its column id is INT32 (an unknown logical type)");
  }

  @Test
  void unknownEncodingFailsOnlyItsOwnColumn() throws IOException {
    record OnlyName(Optional<Text> name) {}
    var stats = new PageEncodingStats(PageType.DATA_PAGE, Encoding.BYTE_STREAM_SPLIT, 63);
    rewriteFooter(
        "pyarrow-plain",
        metadata ->
            metadata
                .getRow_groups()
                .getFirst()
                .getColumns()
                .getFirst()
                .getMeta_data()
                .setEncoding_stats(List.of(stats)),
        hex -> hex.replaceFirst("1512157e00", "157e157e00"));
    // The first page's encodings, PLAIN, RLE and RLE, become 63, RLE and RLE.
    Path path = directory.resolve("edited.parquet");
    String content = HexFormat.of().formatHex(Files.readAllBytes(path));
    InputFile file =
        writeFile(
            path, HexFormat.of().parseHex(content.replaceFirst("150015061506", "157e15061506")));

    assertThat(readRecords(file, OnlyName.class)).hasSize(FixtureRows.ROW_COUNT);
    assertThatThrownBy(() -> readRecords(file, Name.class))
        .hasMessageContaining("column id of row group 0: a page header names an unknown encoding");
  }

  @Test
  void overflowedInt96IsBadRecord() throws IOException {
    record Event(Instant time) {}

    assertThatThrownBy(() -> readRecords(copyFixture("int96-overflow"), Event.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("negative Julian day");
  }

  @Test
  void fileWithoutRowsNeedsNoColumns() throws IOException {
    record Other(long total) {}
    InputFile file =
        rewriteFooter("codec-none", metadata -> metadata.setRow_groups(List.of()).setNum_rows(0));

    assertThat(readRecords(file, Other.class)).isEmpty();
  }

  @Test
  void truncatedFileFailsByName() throws IOException {
    byte[] content = readResource("codec-zstd");
    for (int length = 4; length < content.length; length += 37) {
      InputFile file = writeFile(directory.resolve("cut.parquet"), Arrays.copyOf(content, length));
      assertThatThrownBy(() -> readRecords(file, Name.class))
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContaining("cut.parquet: the Parquet file is truncated");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pyarrow-default", "duckdb-v1", "spark-default"})
  void concatenatedFilesAreRefused(String name) throws IOException {
    var content = new ByteArrayOutputStream();
    content.write(readResource(name));
    for (int count = 2; count <= 5; count++) {
      content.write(readResource(name));
      InputFile file = writeFile(directory.resolve("merged.parquet"), content.toByteArray());
      assertThatThrownBy(() -> readRecords(file, Name.class))
          .hasMessageContaining("merged.parquet: it is a concatenation of Parquet files");
    }
  }

  @Test
  void failedPageChecksumNamesTheFileAndColumn() throws IOException {
    byte[] content = readResource("pyarrow-plain");
    content[100] ^= 1;
    InputFile file = writeFile(directory.resolve("flipped.parquet"), content);
    assertThatThrownBy(() -> readRecords(file, Name.class))
        .isExactlyInstanceOf(StorageException.class)
        .hasMessageEndingWith(
            "flipped.parquet: column id of row group 0: a page does not match its checksum");
  }

  /** Without checksums, a changed byte may go unnoticed, but must not break the decoders. */
  @ParameterizedTest
  @ValueSource(strings = {"codec-none", "codec-snappy", "spark-legacy", "spark-v2", "duckdb-v2"})
  void corruptFileIsReadOrRefusedByName(String name) throws IOException {
    byte[] original = readResource(name);
    List<Field> fields =
        Stream.of("id", "name", "big_number", "is_click", "tags", "paths")
            .map(column -> new Field(column, DataType.Kind.ANY, true, List.of()))
            .toList();
    var random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int trial = 0; trial < 400; trial++) {
      byte[] content = original.clone();
      content[random.nextInt(content.length)] = (byte) random.nextInt();
      InputFile file = writeFile(directory.resolve("corrupt.parquet"), content);
      try (var reader =
          ParquetReader.open(STORAGE, getWholeRange(file), new Projection(fields, false))) {
        while (reader.readNext() != null) {}
      } catch (StorageException e) {
        assertThat(e).hasMessageStartingWith("Cannot read " + file.path());
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  private static Object readFirstValue(BatchColumn column, DataType.Kind kind) {
    return switch (kind) {
      case TEXT -> column.getText(0);
      case BYTES -> HexFormat.of().formatHex(column.getBytes(0));
      case INT -> column.getInt(0);
      case LONG -> column.getLong(0);
      case FLOAT -> column.getFloat(0);
      case DOUBLE -> column.getDouble(0);
      case DECIMAL -> column.getDecimal(0);
      case INSTANT -> column.getInstant(0);
      case DATE -> column.getDate(0);
      default -> throw new AssertionError(kind);
    };
  }

  private InputFile rewriteFooter(String fixtureName, Consumer<FileMetaData> editor)
      throws IOException {
    return rewriteFooter(fixtureName, editor, UnaryOperator.identity());
  }

  /** {@code hexEditor} changes the serialized footer, for values that Thrift's classes lack. */
  private InputFile rewriteFooter(
      String fixtureName, Consumer<FileMetaData> editor, UnaryOperator<String> hexEditor)
      throws IOException {
    InputFile original = copyFixture(fixtureName);
    FileMetaData metadata =
        Footer.readMetadata(STORAGE.openPinnedFile(original), original.length());
    editor.accept(metadata);
    var serialized = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, serialized);
    byte[] footer =
        HexFormat.of()
            .parseHex(hexEditor.apply(HexFormat.of().formatHex(serialized.toByteArray())));
    byte[] bytes = readResource(fixtureName);
    ByteBuffer trailer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int trailerOffset = bytes.length - 8;
    var content = new ByteArrayOutputStream();
    content.write(bytes, 0, trailerOffset - trailer.getInt(trailerOffset));
    content.write(footer);
    trailer.putInt(trailerOffset, footer.length);
    content.write(bytes, trailerOffset, 8);
    return writeFile(directory.resolve("edited.parquet"), content.toByteArray());
  }

  private static SchemaElement findElement(FileMetaData metadata, String name) {
    return metadata.getSchema().stream()
        .filter(element -> element.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private InputFile copyFixture(String name) throws IOException {
    return writeFile(directory.resolve(name + ".parquet"), readResource(name));
  }
}
