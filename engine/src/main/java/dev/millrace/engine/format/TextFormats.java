package dev.millrace.engine.format;

import dev.millrace.engine.format.text.TextOptions;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.streaming.StreamingSettings;
import dev.millrace.engine.table.Field;
import dev.millrace.engine.table.Projection;
import dev.millrace.storage.InputFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates a file's format and the job's settings into the options of the text readers. */
final class TextFormats {
  private TextFormats() {}

  /** A streaming command parses its input itself, so it gets lines in every format. */
  static TextOptions getLineOptions(InputFile file, JobSettings settings) {
    InputFormat format = InputFormat.findNamedFormat(file, settings).orElse(null);
    boolean isLog =
        format == null && !settings.hasHeader() && file.path().getName().endsWith(".log");
    boolean isStreaming = StreamingSettings.isStreamingJob(settings);
    Syntax syntax =
        format == InputFormat.TEXT || isLog || isStreaming
            ? Syntax.LINES
            : format == null ? null : findSyntax(format);
    return new TextOptions(
        syntax,
        settings.hasHeader(),
        List.of(),
        settings.getEncoding(),
        format == null && !isStreaming);
  }

  static TextOptions getRowOptions(
      InputFormat format, JobSettings settings, Projection projection) {
    List<String> columnNames = projection.fields().stream().map(Field::name).toList();
    return new TextOptions(findSyntax(format), true, columnNames, settings.getEncoding());
  }

  private static @Nullable Syntax findSyntax(InputFormat format) {
    return switch (format) {
      case TSV -> Syntax.DELIMITED;
      case CSV -> Syntax.CSV;
      case JSON -> Syntax.JSON;
      case TEXT, PARQUET -> null;
    };
  }
}
