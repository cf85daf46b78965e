package dev.millrace.runtime.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.RowWriter;
import dev.millrace.format.encoding.TableSchema;
import dev.millrace.format.parquet.writer.TableBinding;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.output.PartitionStore.Partition;
import dev.millrace.storage.TableField;
import dev.millrace.table.catalog.TableTarget;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file for each partition of an Iceberg table, at the end and one at a time. Without
 * rows it writes an empty file, whose footer gives a new table its schema.
 */
final class TableRowWriter implements RowWriter {
  private final TableSchema schema;
  private final int[] columnIndexes;
  private final List<String> names = new ArrayList<>();
  private final List<PartitionTransform> transforms = new ArrayList<>();
  private final PartitionStore store;
  private final Function<String, RowWriter> opener;
  private final TaskContext context;
  private final Map<List<@Nullable Object>, Partition> partitionsByValues = new LinkedHashMap<>();

  private TableRowWriter(
      TableSchema schema,
      PartitionStore store,
      Function<String, RowWriter> opener,
      TaskContext context) {
    this.schema = schema;
    this.store = store;
    this.opener = opener;
    this.context = context;
    columnIndexes = IntStream.range(0, schema.columns().size()).toArray();
  }

  /**
   * @param partitionColumns those of a new table
   * @param opener opens the file in a directory that {@link TableTarget} describes
   */
  static RowWriter create(
      TableSchema schema,
      TableTarget target,
      TableBinding binding,
      List<String> partitionColumns,
      PartitionStore store,
      Function<String, RowWriter> opener,
      TaskContext context) {
    var writer = new TableRowWriter(schema, store, opener, context);
    List<Integer> ids = binding.columns().stream().map(TableField::id).toList();
    for (TableTarget.PartitionField field : target.partitionFields()) {
      // The source of a void transform may have been dropped.
      writer.addField(
          field.name(), field.transform(), Math.max(0, ids.indexOf(field.sourceId())), binding);
    }
    for (String name : target.schema().isEmpty() ? partitionColumns : List.<String>of()) {
      int index = PartitionedWriter.findColumn(schema, name);
      writer.addField(schema.names().get(index), "identity", index, binding);
    }
    return writer.transforms.isEmpty() ? opener.apply("") : writer;
  }

  @Override
  public void writeRow(EncodedRow row) {
    var values = new @Nullable Object[transforms.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = transforms.get(index).computeValue(row);
    }
    store.addRow(
        partitionsByValues.computeIfAbsent(Arrays.asList(values), _ -> createPartition()),
        row,
        columnIndexes);
  }

  @Override
  public void finish() {
    if (partitionsByValues.isEmpty()) {
      writeFile(List.of(), store.createPartition());
    }
    partitionsByValues.forEach(this::writeFile);
  }

  private void addField(String name, String transform, int columnIndex, TableBinding binding) {
    TableField source = binding.columns().get(columnIndex);
    DataType type = schema.columns().get(columnIndex).type();
    TableBinding.convertType(
        type.kind() == DataType.Kind.OPTIONAL ? type.getElementType() : type, source);
    if (!source.children().isEmpty() && !transform.equals("void")) {
      throw new IllegalArgumentException("--partition-by " + name + " is a list or a record");
    }
    names.add(name);
    transforms.add(PartitionTransform.parse(transform, columnIndex, source.type()));
  }

  private Partition createPartition() {
    if (partitionsByValues.size() == PartitionedWriter.MAX_DIRECTORY_COUNT) {
      throw new IllegalArgumentException(
          "one task has rows of more than %d partitions of the table"
              .formatted(PartitionedWriter.MAX_DIRECTORY_COUNT));
    }
    return store.createPartition();
  }

  private void writeFile(List<@Nullable Object> values, Partition partition) {
    var directory = new StringBuilder();
    for (int index = 0; index < values.size(); index++) {
      directory.append(URLEncoder.encode(names.get(index), UTF_8));
      if (values.get(index) != null) {
        directory.append('=').append(URLEncoder.encode(String.valueOf(values.get(index)), UTF_8));
      }
      directory.append('/');
    }
    try {
      store.drainPartition(partition, schema, opener.apply(directory.toString()), context);
    } catch (IllegalArgumentException e) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE, "Cannot write the table's rows: " + e.getMessage(), e);
    }
  }
}
