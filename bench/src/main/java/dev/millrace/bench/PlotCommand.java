package dev.millrace.bench;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.http.api.Json;
import dev.millrace.protocol.message.TaskKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bench/run plot}. */
@Command(
    name = "plot",
    description = "Print job timelines as SVG: one row a worker, one time scale.")
final class PlotCommand implements Callable<Integer> {
  private static final int WIDTH_PIXELS = 900;
  private static final int PANEL_HEIGHT_PIXELS = 230;
  private static final int TITLE_HEIGHT_PIXELS = 30;

  @Parameters(
      arity = "1..*",
      paramLabel = "TITLE=FILE",
      description = "A reply of GET /api/v1/jobs/ID/attempts.")
  private Map<String, Path> filesByTitle = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    Map<String, List<AttemptView>> timelines = new LinkedHashMap<>();
    for (Map.Entry<String, Path> entry : filesByTitle.entrySet()) {
      timelines.put(
          entry.getKey(),
          List.of(Json.parse(Files.readAllBytes(entry.getValue()), AttemptView[].class)));
    }
    double pixelsPerMillisecond =
        (double) WIDTH_PIXELS
            / timelines.values().stream()
                .mapToLong(PlotCommand::computeDurationMillis)
                .max()
                .orElseThrow();
    System.out.printf(
        Locale.ROOT,
        """
        <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="14" style="background:#fff">
        <text x="4" y="18"><tspan fill="#4477aa">■ map</tspan> <tspan fill="#228833">■ reduce</tspan>
        <tspan fill="#ee9900">■ backup or rerun</tspan> <tspan fill="#cc3311">■ lost or cancelled</tspan></text>
        """,
        WIDTH_PIXELS,
        TITLE_HEIGHT_PIXELS + timelines.size() * PANEL_HEIGHT_PIXELS);
    int top = TITLE_HEIGHT_PIXELS;
    for (Map.Entry<String, List<AttemptView>> entry : timelines.entrySet()) {
      printPanel(entry.getKey(), entry.getValue(), top, pixelsPerMillisecond);
      top += PANEL_HEIGHT_PIXELS;
    }
    System.out.println("</svg>");
    return 0;
  }

  private static void printPanel(
      String title, List<AttemptView> attempts, int top, double pixelsPerMillisecond) {
    System.out.printf(
        Locale.ROOT,
        "<text x=\"4\" y=\"%d\">%s: %.1f s</text>%n",
        top + 22,
        title.replace("&", "&amp;").replace("<", "&lt;"),
        computeDurationMillis(attempts) / 1e3);
    List<String> workerIds =
        attempts.stream().map(AttemptView::workerId).distinct().sorted().toList();
    double rowHeight = (double) (PANEL_HEIGHT_PIXELS - TITLE_HEIGHT_PIXELS) / workerIds.size();
    long startMillis = findStartMillis(attempts);
    for (AttemptView attempt : attempts) {
      System.out.printf(
          Locale.ROOT,
          "<path d=\"M%.1f %.1fh%.1f\" stroke=\"%s\" stroke-width=\"%.1f\"/>%n",
          (attempt.startEpochMillis() - startMillis) * pixelsPerMillisecond,
          top + TITLE_HEIGHT_PIXELS + (workerIds.indexOf(attempt.workerId()) + 0.5) * rowHeight,
          (getEndMillis(attempt) - attempt.startEpochMillis()) * pixelsPerMillisecond,
          chooseColor(attempt),
          rowHeight);
    }
  }

  private static String chooseColor(AttemptView attempt) {
    if (attempt.state() != AttemptState.SUCCEEDED) {
      return "#cc3311";
    }
    if (attempt.reason() != AttemptReason.FIRST) {
      return "#ee9900";
    }
    return attempt.kind() == TaskKind.MAP ? "#4477aa" : "#228833";
  }

  private static long computeDurationMillis(List<AttemptView> attempts) {
    return attempts.stream().mapToLong(PlotCommand::getEndMillis).max().orElseThrow()
        - findStartMillis(attempts);
  }

  private static long findStartMillis(List<AttemptView> attempts) {
    return attempts.stream().mapToLong(AttemptView::startEpochMillis).min().orElseThrow();
  }

  private static long getEndMillis(AttemptView attempt) {
    return requireNonNullElse(attempt.endEpochMillis(), attempt.startEpochMillis());
  }
}
