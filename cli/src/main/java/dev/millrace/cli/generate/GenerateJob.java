package dev.millrace.cli.generate;

import static java.util.Objects.requireNonNull;

import dev.millrace.api.Emitter;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.MapOnlyJob;
import org.jspecify.annotations.Nullable;

/** Generates one file for each split. The input only determines the number of splits. */
public final class GenerateJob implements MapOnlyJob<String, @Nullable Void> {
  static final String FORMAT_PARAMETER = "format";

  private @Nullable JobContext context;

  @Override
  public void setUp(JobContext context) {
    this.context = context;
  }

  @Override
  public void map(Line line, Emitter<String, @Nullable Void> output) {}

  @Override
  @SuppressWarnings("NullAway") // It does not see that the type argument is nullable.
  public void finishMap(Emitter<String, @Nullable Void> output) {
    JobContext task = requireNonNull(context);
    new EventGenerator(Dataset.fromParameters(task::getParameter))
        .generateLines(
            task.getTaskIndex(),
            EventFormat.valueOf(task.getParameter(FORMAT_PARAMETER)),
            line -> output.emit(line, null));
  }
}
