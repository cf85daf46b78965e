package dev.millrace.systemtests.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Everything that determines a job's output. Jobs of one template share one sequential run. */
public record JobTemplate(JobKind kind, SeededInput dataset, long splitBytes, int reducerCount) {
  private static final int LINES_PER_MAP = 1_000;

  /** Returns a template with exactly {@code mapCount} small maps. */
  public static JobTemplate of(JobKind kind, int mapCount, int reducerCount) {
    SeededInput dataset = new SeededInput(1, 1, mapCount * LINES_PER_MAP, false);
    return new JobTemplate(
        kind, dataset, (long) LINES_PER_MAP * SeededInput.LINE_BYTES, reducerCount);
  }

  /**
   * Draws templates that cycle through every kind. Their inputs have up to {@code maxInputBytes},
   * every third is compressed, and splits end in the middle of lines.
   */
  public static List<JobTemplate> drawTemplates(long seed, int count, long maxInputBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    List<SeededInput> datasets = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      int fileCount = random.nextInt(5, 12);
      int linesPerFile = (int) (maxInputBytes / (1 + 2 * i) / fileCount / SeededInput.LINE_BYTES);
      datasets.add(new SeededInput(random.nextLong(), fileCount, linesPerFile, i == 2));
    }
    List<JobKind> kinds = List.of(JobKind.values());
    List<JobTemplate> templates = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      JobKind kind = kinds.get(i % kinds.size());
      SeededInput dataset = datasets.get(i % datasets.size());
      int taskCountFactor = i % 5 == 3 ? 4 : 1;
      long splitBytes =
          (long) (dataset.getFileBytes() * random.nextDouble(0.15, 0.7) / taskCountFactor);
      templates.add(
          new JobTemplate(
              kind,
              dataset,
              splitBytes,
              kind == JobKind.MAP_ONLY ? 0 : taskCountFactor * random.nextInt(2, 13)));
    }
    return templates;
  }
}
