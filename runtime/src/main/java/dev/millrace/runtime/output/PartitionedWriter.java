package dev.millrace.runtime.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Utf8;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.RowWriter;
import dev.millrace.format.encoding.TableSchema;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.vector.ColumnNames;
import dev.millrace.format.vector.HiveNames;
import dev.millrace.runtime.output.PartitionStore.Partition;
import dev.millrace.table.layout.BackfillSettings;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides rows among {@code COLUMN=VALUE} directories, and at the end writes one file at a time. As
 * in Hive, the files omit the columns that their directories hold.
 */
final class PartitionedWriter implements RowWriter {
  static final int MAX_DIRECTORY_COUNT = 20_000;

  /** The limit of POSIX file systems and of HDFS. */
  private static final int MAX_NAME_BYTES = 255;

  /** Opens the task's file in a directory, whose path is relative and ends with a slash. */
  interface FileOpener {
    RowWriter openFile(String directory, TableSchema schema);
  }

  private final List<String> partitionNames;
  private final BackfillTable table;
  private final int[] partitionIndexes;
  private final int[] storedIndexes;
  private final TableSchema storedSchema;
  private final PartitionStore store;
  private final FileOpener opener;
  private final TaskContext context;
  private final SortedMap<String, Partition> partitionsByDirectory = new TreeMap<>();

  /** Saves formatting the values of each row. Different encodings may have one directory. */
  private final Map<ByteBuffer, Partition> partitionsByEncoding = new HashMap<>();

  private ByteBuffer encodedValues = ByteBuffer.allocate(0);

  PartitionedWriter(
      TableSchema schema,
      List<String> partitionNames,
      PartitionStore store,
      FileOpener opener,
      TaskContext context) {
    this.partitionNames = partitionNames;
    this.store = store;
    this.opener = opener;
    this.context = context;
    partitionIndexes = partitionNames.stream().mapToInt(name -> findColumn(schema, name)).toArray();
    table =
        new BackfillTable(
            context.getStage().settings(),
            Arrays.stream(partitionIndexes)
                .mapToObj(index -> schema.columns().get(index).type())
                .toList());
    storedIndexes =
        IntStream.range(0, schema.names().size())
            .filter(index -> Arrays.stream(partitionIndexes).noneMatch(other -> other == index))
            .toArray();
    if (storedIndexes.length == 0) {
      throw new IllegalArgumentException(
          "--partition-by must leave at least one column for the files");
    }
    storedSchema =
        new TableSchema(
            Arrays.stream(storedIndexes).mapToObj(schema.names()::get).toList(),
            Arrays.stream(storedIndexes).mapToObj(schema.columns()::get).toList());
    table.checkTable(context, schema);
  }

  @Override
  public void writeRow(EncodedRow row) {
    encodedValues.clear();
    for (int index : partitionIndexes) {
      Decoder column = row.openColumn(index);
      int length = column.getRemainingLength();
      if (encodedValues.remaining() < Integer.BYTES + length) {
        encodedValues =
            ByteBuffer.allocate(encodedValues.position() + Integer.BYTES + length)
                .put(encodedValues.flip());
      }
      encodedValues.putInt(length).put(column.getBytes(), column.getPosition(), length);
    }
    Partition partition = partitionsByEncoding.get(encodedValues.flip());
    if (partition == null) {
      partition =
          partitionsByDirectory.computeIfAbsent(
              table.getRelativeDirectory(formatDirectory(row)), this::createPartition);
      partitionsByEncoding.put(
          ByteBuffer.allocate(encodedValues.limit()).put(encodedValues).flip(), partition);
    }
    store.addRow(partition, row, storedIndexes);
  }

  @Override
  public void finish() {
    partitionsByDirectory.forEach(this::writeFile);
  }

  private void writeFile(String directory, Partition partition) {
    try {
      store.drainPartition(
          partition, storedSchema, opener.openFile(directory, storedSchema), context);
    } catch (IllegalArgumentException e) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          "Cannot write a row in "
              + BackfillSettings.getPartition(context.getStage().settings().values())
              + directory
              + ": "
              + e.getMessage(),
          e);
    }
  }

  private Partition createPartition(String directory) {
    if (partitionsByDirectory.size() == MAX_DIRECTORY_COUNT) {
      throw new IllegalArgumentException(
          "--partition-by gives one task more than %d directories, such as %s; choose columns with fewer values"
              .formatted(MAX_DIRECTORY_COUNT, directory));
    }
    return store.createPartition();
  }

  private String formatDirectory(EncodedRow row) {
    var directory = new StringBuilder();
    for (int index = 0; index < partitionIndexes.length; index++) {
      byte[] text = row.formatText(partitionIndexes[index]);
      if (text != null && text.length == 0 && row.getColumn(partitionIndexes[index]).isUntyped()) {
        text = null;
      } else if (text != null && text.length == 0) {
        throw new IllegalArgumentException(
            ("--partition-by %s has empty text, which a directory name cannot tell from null; write"
                    + " another value, or a null: None in Python, or an empty Optional")
                .formatted(partitionNames.get(index)));
      }
      String name = partitionNames.get(index) + "=" + HiveNames.formatValue(text);
      byte[] encoded = name.getBytes(UTF_8);
      if (encoded.length > MAX_NAME_BYTES) {
        throw new IllegalArgumentException(
            "the directory name %s is longer than %d bytes"
                .formatted(Utf8.quoteExcerpt(encoded, 0, encoded.length), MAX_NAME_BYTES));
      }
      directory.append(name).append('/');
    }
    return directory.toString();
  }

  static int findColumn(TableSchema schema, String name) {
    int index =
        schema.names().stream()
            .map(ColumnNames::normalizeName)
            .toList()
            .indexOf(ColumnNames.normalizeName(name));
    if (index < 0) {
      throw new IllegalArgumentException(
          "--partition-by "
              + name
              + " is none of the columns "
              + String.join(", ", schema.names()));
    }
    return index;
  }
}
