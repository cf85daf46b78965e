package dev.millrace.engine.format;

import dev.millrace.engine.format.text.TextOptions;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.Syntax;
import dev.millrace.engine.streaming.StreamingSettings;
import dev.millrace.engine.table.Projection;
import dev.millrace.storage.InputFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates a file's format and the job's settings into the options of the text readers. */
final class TextFormats {
  private TextFormats() {}

  static TextOptions getLineOptions(InputFile file, JobSettings settings) {
    InputFormat format = InputFormat.findNamedFormat(file, settings).orElse(null);
    if (format == InputFormat.TEXT || format == InputFormat.JSON) {
      return new TextOptions(Syntax.LINES, List.of(), true, settings);
    }
    return new TextOptions(
        format == null ? null : findSyntax(format),
        List.of(),
        StreamingSettings.isStreamingJob(settings),
        settings);
  }

  static TextOptions getRowOptions(
      InputFormat format, JobSettings settings, Projection projection) {
    return new TextOptions(findSyntax(format), projection.fields(), false, settings);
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
