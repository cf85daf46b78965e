package dev.millrace.table.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.protocol.message.StagedFile;
import dev.millrace.protocol.message.TableOutput;
import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.catalog.WriteMode;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.predicate.ColumnPath;
import dev.millrace.table.predicate.RowPredicate;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/** The data files that one commit round adds to a table, with their partition spec and schema. */
record RoundFiles(PartitionSpec spec, List<DataFile> files) {
  /** Reads the footers of the winners' files in {@code directory}, and leaves empty files out. */
  static RoundFiles describeFiles(
      TableStaging staging, TableOutput output, StoragePath directory, List<StagedFile> winners)
      throws StorageException {
    if (!output.hasBase() && winners.isEmpty()) {
      throw new StorageException(
          "No task wrote a row, so the columns of the new table are unknown; pass --output-columns");
    }
    List<StagedFile> filled = winners.stream().filter(file -> file.getRecordCount() > 0).toList();
    PartitionSpec spec =
        output.hasBase()
            ? parseSpec(output.getSchemaJson(), output.getSpecJson())
            : createSpec(
                readFooter(staging, directory, (filled.isEmpty() ? winners : filled).getFirst())
                    .convertSchema(),
                output);

    var files = new DataFile[filled.size()];
    ConcurrentCalls.runForEachIndex(
        directory,
        files.length,
        index -> {
          StagedFile winner = filled.get(index);
          ParquetFooter footer = readFooter(staging, directory, winner);
          if (footer.metadata().getNum_rows() != winner.getRecordCount()
              || !(output.hasBase() || footer.convertSchema().sameSchema(spec.schema()))) {
            throw new StorageException(
                winner.getPath() + " has other columns or another row count than expected");
          }
          files[index] =
              DataFiles.builder(spec)
                  .withPath(directory.resolve(winner.getName()).toString())
                  .withFormat(FileFormat.PARQUET)
                  .withFileSizeInBytes(winner.getLength())
                  .withPartition(parsePartition(spec, winner.getPath()))
                  .withMetrics(footer.convertMetrics(spec.schema()))
                  .withSplitOffsets(footer.listSplitOffsets())
                  .build();
        });

    var round = new RoundFiles(spec, List.of(files));
    Expression filter = getOverwriteFilter(spec.schema(), output.getSettingsMap());
    for (DataFile file : round.files) {
      if (!new RowFilters(spec.schema(), true).matchesAllRows(filter, spec, file)) {
        throw new StorageException(
            "The rows%s lie outside --overwrite-where, or their partition and bounds do not show that they lie inside"
                .formatted(describePartition(spec, file)));
      }
    }
    return round;
  }

  static RoundFiles parse(String text) {
    List<String> lines = text.lines().toList();
    PartitionSpec spec = parseSpec(lines.get(0), lines.get(1));
    List<DataFile> files = new ArrayList<>();
    for (String line : lines.subList(2, lines.size())) {
      files.add(
          JsonUtil.parse(
              line.substring(line.indexOf('\t') + 1),
              json -> (DataFile) ContentFileParser.fromJson(json, spec)));
    }
    return new RoundFiles(spec, files);
  }

  /** Returns the content for {@link TableStaging#writeRound}. */
  String format(StoragePath root) {
    var text = new StringBuilder(SchemaParser.toJson(spec.schema()));
    text.append('\n').append(PartitionSpecParser.toJson(spec));
    for (DataFile file : files) {
      text.append('\n').append(file.location().substring(root.toString().length() + 1));
      text.append('\t').append(ContentFileParser.toJson(file, spec));
    }
    return text.toString();
  }

  /** Selects every row unless the job has {@code --overwrite-where}. */
  static Expression getOverwriteFilter(Schema schema, Map<String, String> settings) {
    String predicate = settings.get(WriteMode.PREDICATE_SETTING);
    return predicate == null
        ? Expressions.alwaysTrue()
        : new RowFilters(schema, true).convertPredicate(RowPredicate.parse(predicate));
  }

  static String describePartition(PartitionSpec spec, DataFile file) {
    return spec.isPartitioned() ? " of partition " + spec.partitionToPath(file.partition()) : "";
  }

  /** Returns the spec of identity fields that {@code --partition-by} describes. */
  static PartitionSpec createSpec(Schema schema, TableOutput output) {
    List<String> names = schema.columns().stream().map(Types.NestedField::name).toList();
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
    String columns = output.getSettingsOrDefault(BackfillSettings.PARTITION_COLUMNS_SETTING, "");
    for (String name : columns.isEmpty() ? new String[0] : columns.split(",", -1)) {
      spec.identity(
          ColumnPath.findMatch(name, names)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "--partition-by " + name + " is none of the columns " + names)));
    }
    return spec.build();
  }

  private static PartitionSpec parseSpec(String schemaJson, String specJson) {
    return PartitionSpecParser.fromJson(SchemaParser.fromJson(schemaJson), specJson);
  }

  private static ParquetFooter readFooter(
      TableStaging staging, StoragePath directory, StagedFile file) throws StorageException {
    return ParquetFooter.read(
        staging.storage(), directory.resolve(file.getName()), file.getLength());
  }

  /**
   * See {@link dev.millrace.table.catalog.TableTarget}. A pipeline's path starts with its stage.
   */
  private static PartitionData parsePartition(PartitionSpec spec, String path) {
    var partition = new PartitionData(spec.partitionType());
    String[] names = path.split("/", -1);
    for (int index = 0; index < partition.size(); index++) {
      String[] parts = names[names.length - 1 - partition.size() + index].split("=", 2);
      if (parts.length == 2) {
        partition.set(
            index, parseValue(partition.getType(index), URLDecoder.decode(parts[1], UTF_8)));
      }
    }
    return partition;
  }

  private static Object parseValue(Type type, String text) {
    return switch (type.typeId()) {
      case BOOLEAN -> Boolean.valueOf(text);
      case INTEGER, DATE -> Integer.valueOf(text);
      case LONG, TIMESTAMP -> Long.valueOf(text);
      case FLOAT -> Float.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      case DECIMAL -> new BigDecimal(text);
      case STRING -> text;
      default -> ByteBuffer.wrap(HexFormat.of().parseHex(text));
    };
  }
}
