package dev.millrace.table.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.writer.OutputCompression;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.runtime.output.OutputFormat;
import dev.millrace.runtime.output.OutputOptions;
import dev.millrace.runtime.output.TaskOutput;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.table.catalog.TableMessages;
import dev.millrace.table.catalog.TableTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes a task's rows for a table with one required column, and reads the file's metrics. */
class DataFileTest {
  private static final int FIELD_ID = 7;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "int; long; 1 -2 0; -2; 1",
        "long?; int; 1 -2 0; -2; 1",
        "boolean; boolean; true false true; false; true",
        "string; string; b \uFFFD \uD83D\uDE00 a; a; \uD83D\uDE00",
        "decimal; decimal(9, 2); 1 -2.5 0; -2.50; 1.00",
        "decimal; decimal(18, 2); 1 -2.5 0; -2.50; 1.00",
        "decimal; decimal(19, 0); 1 -2 9999999999999999999 -300; -300; 9999999999999999999",
        "date; date; 1970-01-02 1969-12-31; -1; 1",
        "timestamp; timestamp; 1970-01-01T00:00:01Z 1969-12-31T23:59:59Z; -1000000; 1000000",
        "float; double; 1 NaN; null; null"
      })
  void boundsEachColumnInTheTablesType(
      String jobType, String tableType, String values, String lower, String upper)
      throws IOException {
    Metrics metrics = writeRows("the_value:" + jobType, tableType, values.split(" "));

    assertThat(metrics.valueCounts()).isEqualTo(Map.of(FIELD_ID, metrics.recordCount()));
    assertThat(formatBound(tableType, metrics.lowerBounds())).isEqualTo(lower);
    assertThat(formatBound(tableType, metrics.upperBounds())).isEqualTo(upper);
  }

  @Test
  void omitsTheBoundsOfAFileIfOneRowGroupHasNone() throws IOException {
    Metrics metrics = writeRows("theValue", "string", "a\n".repeat(1 << 20) + "b".repeat(1000));

    assertThat(metrics.recordCount()).isEqualTo((1 << 20) + 1);
    assertThat(metrics.upperBounds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "other:long; long; 1; but the table has [theValue]",
        "theValue:double; float; 1; but the table has the type float",
        "theValue:long; int; 3000000000; cannot hold exactly",
        "theValue:decimal; decimal(9, 2); 0.001; cannot hold exactly",
        "theValue:long?; long; ''; the table requires a value"
      })
  void refusesWhatTheTableCannotHold(
      String column, String tableType, String value, String message) {
    assertThatThrownBy(() -> writeRows(column, tableType, value)).hasMessageContaining(message);
  }

  private static String formatBound(String type, Map<Integer, ByteBuffer> bounds) {
    Object value =
        Conversions.fromByteBuffer(Types.fromPrimitiveString(type), bounds.get(FIELD_ID));
    return String.valueOf(value);
  }

  private Metrics writeRows(String column, String tableType, String... values) throws IOException {
    var schema =
        new Schema(
            Types.NestedField.required(FIELD_ID, "theValue", Types.fromPrimitiveString(tableType)));
    var plan = JobPlan.newBuilder();
    plan.getTableOutputBuilder()
        .getTargetBuilder()
        .addRequiredIds(FIELD_ID)
        .setSchema(TableMessages.toParent(SnapshotPlanner.convertFields(schema.asStruct(), null)));
    var storage = new FileStorage();
    var context = new TaskContext(0, 0, directory);
    context.setStage(
        new StageSettings(new JobSettings(TableTarget.buildTaskSettings(plan.build()))), storage);

    try (var output =
        new TaskOutput(
            storage,
            new OutputOptions(
                OutputFormat.PARQUET, OutputCompression.NONE, false, List.of(), column, false),
            (_, _) -> StoragePath.of(directory.resolve(UUID.randomUUID().toString())),
            context,
            new TaskOutput.Limits(TaskOutput.Limits.MAX_BUFFER_BYTES, _ -> {}))) {
      byte[] rows = (String.join("\n", values) + "\n").getBytes(UTF_8);
      output.getSink().writeRows(rows, 0, rows.length, values.length);
      TaskOutput.PartFile file = output.finish().getFirst();
      ParquetFooter footer =
          ParquetFooter.read(storage, file.location(), file.summary().lengthBytes());
      assertThat(footer.metadata().getSchema().getLast().getField_id()).isEqualTo(FIELD_ID);
      return footer.convertMetrics(schema);
    }
  }
}
