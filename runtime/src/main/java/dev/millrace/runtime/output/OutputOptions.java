package dev.millrace.runtime.output;

import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.RowWriter;
import dev.millrace.format.encoding.TableSchema;
import dev.millrace.format.parquet.writer.ParquetWriter;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RowShape;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.vector.ColumnNames;
import dev.millrace.format.writer.OutputCompression;
import dev.millrace.runtime.codec.TableSink;
import dev.millrace.table.layout.BackfillSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * How a job's rows become files.
 *
 * @param compression of whole files, or in Parquet of pages
 * @param partitionColumns the columns whose values name directories, from the outermost
 * @param declaredColumns the value of {@code --output-columns}, or ""
 */
public record OutputOptions(
    OutputFormat format,
    OutputCompression compression,
    boolean hasHeader,
    List<String> partitionColumns,
    String declaredColumns,
    boolean usesSnakeCase) {
  private static final String COLUMNS = "output.columns";
  private static final String SNAKE_CASE = "output.snake-case";
  private static final String FORMAT = BackfillSettings.FORMAT_SETTING;
  private static final String HEADER = BackfillSettings.HEADER_SETTING;
  private static final String PARTITION_COLUMNS = BackfillSettings.PARTITION_COLUMNS_SETTING;

  /** Readers skip a directory whose name starts with an underscore or a dot. */
  private static final Pattern COLUMN_NAME = Pattern.compile("\\p{L}[\\p{L}\\p{N}_]*");

  /** Throws IllegalArgumentException, with a message for the user, if the options conflict. */
  public OutputOptions {
    partitionColumns = List.copyOf(partitionColumns);
    if (!declaredColumns.isEmpty()) {
      DeclaredColumns.parseSchema(declaredColumns);
    }
    if (hasHeader && (format == OutputFormat.JSON || format == OutputFormat.PARQUET)) {
      throw new IllegalArgumentException("--output-header applies only to tsv and csv");
    }
    if (format == OutputFormat.PARQUET && compression == OutputCompression.BZIP2) {
      throw new IllegalArgumentException(
          "--output-compression for parquet must be zstd, gzip or none");
    }
    Set<String> normalizedNames = new HashSet<>();
    for (String name : partitionColumns) {
      if (!COLUMN_NAME.matcher(name).matches()) {
        throw new IllegalArgumentException(
            "--partition-by needs a column name that starts with a letter, not \"" + name + "\"");
      }
      if (!normalizedNames.add(ColumnNames.normalizeName(name))) {
        throw new IllegalArgumentException("--partition-by names the column " + name + " twice");
      }
    }
  }

  public OutputOptions(
      OutputFormat format,
      OutputCompression compression,
      boolean hasHeader,
      List<String> partitionColumns) {
    this(format, compression, hasHeader, partitionColumns, "", false);
  }

  /** Returns the name of the setting with the declared columns of one stage of a pipeline. */
  public static String getColumnsSetting(String stageName) {
    return COLUMNS + "." + stageName;
  }

  public static OutputOptions fromSettings(JobSettings settings) {
    return new OutputOptions(
        settings.getValue(FORMAT).map(OutputFormat::valueOf).orElse(OutputFormat.TSV),
        OutputCompression.fromSettings(settings),
        settings.isEnabled(HEADER),
        settings
            .getValue(PARTITION_COLUMNS)
            .filter(names -> !names.isEmpty())
            .map(names -> List.of(names.split(",")))
            .orElse(List.of()),
        new StageSettings(settings)
            .findName()
            .flatMap(name -> settings.getValue(getColumnsSetting(name)))
            .or(() -> settings.getValue(COLUMNS))
            .orElse(""),
        settings.isEnabled(SNAKE_CASE));
  }

  /** Adds the options that differ from the defaults. */
  public JobSettings addToSettings(JobSettings settings) {
    settings = compression.addToSettings(settings);
    if (format != OutputFormat.TSV) {
      settings = settings.withValue(FORMAT, format.name());
    }
    if (!declaredColumns.isEmpty()) {
      settings = settings.withValue(COLUMNS, declaredColumns);
    }
    if (usesSnakeCase) {
      settings = settings.withValue(SNAKE_CASE, "true");
    }
    if (hasHeader) {
      settings = settings.withValue(HEADER, "true");
    }
    return partitionColumns.isEmpty()
        ? settings
        : settings.withValue(PARTITION_COLUMNS, String.join(",", partitionColumns));
  }

  /**
   * Returns a sink that shows a job's rows as uncompressed text, with their partition columns. The
   * caller finishes it if it is a {@link TableSink}.
   */
  public RowSink createPreview(RowSink destination) {
    OutputFormat shown = format == OutputFormat.PARQUET ? OutputFormat.JSON : format;
    var options =
        new OutputOptions(
            shown, OutputCompression.NONE, hasHeader, List.of(), declaredColumns, usesSnakeCase);
    return options.needsColumns()
        ? createSink(schema -> options.createWriter(schema, destination))
        : destination;
  }

  public Optional<TableSchema> findDeclaredSchema() {
    return declaredColumns.isEmpty()
        ? Optional.empty()
        : Optional.of(DeclaredColumns.parseSchema(declaredColumns));
  }

  /**
   * Returns a sink that passes the declared columns, if there are any, to {@code writerFactory}.
   */
  TableSink createSink(Function<TableSchema, RowWriter> writerFactory) {
    return new TableSink(
        written ->
            findDeclaredSchema()
                .<RowWriter>map(
                    declared ->
                        new DeclaredColumns(written, declared, writerFactory.apply(declared)))
                .orElseGet(
                    () ->
                        usesSnakeCase
                            ? createRenamingWriter(spellNames(written), writerFactory)
                            : writerFactory.apply(written)));
  }

  /** Text formats take the names inside a nested value from the row. */
  private static RowWriter createRenamingWriter(
      TableSchema schema, Function<TableSchema, RowWriter> writerFactory) {
    RowWriter writer = writerFactory.apply(schema);
    return new RowWriter() {
      @Override
      public void writeRow(EncodedRow row) {
        row.renameColumns(schema);
        writer.writeRow(row);
      }

      @Override
      public void finish() {
        writer.finish();
      }
    };
  }

  /** Returns the columns that a job's code writes, as they are named in the files. */
  public TableSchema spellNames(TableSchema written) {
    return usesSnakeCase ? written.toSnakeCase() : written;
  }

  /** Returns whether the files hold the names of their columns. */
  boolean writesNames() {
    return hasHeader || format == OutputFormat.JSON || format == OutputFormat.PARQUET;
  }

  /** Returns whether a program's own tab-separated rows are not already the output. */
  boolean needsColumns() {
    return format != OutputFormat.TSV
        || hasHeader
        || !partitionColumns.isEmpty()
        || !declaredColumns.isEmpty();
  }

  OutputCompression getFileCompression() {
    return format == OutputFormat.PARQUET ? OutputCompression.NONE : compression;
  }

  String getFileSuffix() {
    return format.fileSuffix + getFileCompression().getFileSuffix();
  }

  /** Returns the value of {@link RowShape#emptyFile}. */
  byte[] createEmptyFile(TableSchema schema) {
    var content = new ByteArrayOutputStream();
    if (partitionColumns.isEmpty() && (hasHeader || format == OutputFormat.PARQUET)) {
      var plain = new ByteArrayOutputStream();
      createWriter(schema, (bytes, offset, length, _) -> plain.write(bytes, offset, length))
          .finish();
      try (OutputStream compressor = getFileCompression().openCompressor(content)) {
        plain.writeTo(compressor);
      } catch (IOException e) {
        throw new UncheckedIOException(e); // A stream in memory does not fail.
      }
    }
    return content.toByteArray();
  }

  RowWriter createWriter(TableSchema schema, RowSink file) {
    return createWriter(schema, file, PartitionStore.createInMemory());
  }

  RowWriter createWriter(TableSchema schema, RowSink file, PartitionStore heldLines) {
    return switch (format) {
      case TSV ->
          hasHeader
              ? new QuotingWriter(format, schema, true, file, heldLines)
              : new TsvWriter(schema, file);
      case CSV -> new QuotingWriter(format, schema, hasHeader, file, heldLines);
      case JSON -> new JsonWriter(schema, file);
      case PARQUET -> new ParquetWriter(schema, compression, file, heldLines::storeBlock);
    };
  }
}
