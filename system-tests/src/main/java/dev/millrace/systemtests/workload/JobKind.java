package dev.millrace.systemtests.workload;

import dev.millrace.systemtests.jobs.CombineJob;
import dev.millrace.systemtests.jobs.FailingJob;
import dev.millrace.systemtests.jobs.ListValuesJob;
import dev.millrace.systemtests.jobs.ProbedJob;
import dev.millrace.systemtests.jobs.ProjectFieldsJob;
import dev.millrace.systemtests.jobs.SecondarySortJob;
import dev.millrace.systemtests.jobs.StampAttemptJob;
import dev.millrace.systemtests.jobs.SumAmountsJob;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** The programs of the workload. Each takes a different path through the engine. */
public enum JobKind {
  LIST_VALUES,
  SUM,
  COMBINE,
  SECONDARY_SORT,
  MAP_ONLY,
  STREAMING,
  STAMP_ATTEMPT,
  FAILING;

  /**
   * Returns the arguments of {@code millrace run} that name the program, which it may write to
   * {@code directory}.
   */
  List<String> prepareProgram(Path directory) throws IOException {
    return switch (this) {
      case LIST_VALUES -> writeJar(ListValuesJob.class, directory);
      case SUM -> writeJar(SumAmountsJob.class, directory);
      case COMBINE -> writeJar(CombineJob.class, directory);
      case SECONDARY_SORT -> writeJar(SecondarySortJob.class, directory);
      case MAP_ONLY -> writeJar(ProjectFieldsJob.class, directory);
      case STAMP_ATTEMPT -> writeJar(StampAttemptJob.class, directory);
      case FAILING -> writeJar(FailingJob.class, directory);
      case STREAMING -> List.of("--mapper", "cut -f1-3", "--reducer", "cat");
    };
  }

  /** Returns the counters that must equal the number of input lines. */
  List<String> listLineCounters() {
    return switch (this) {
      case LIST_VALUES -> List.of(ProbedJob.LINE_COUNTER, ProbedJob.VALUE_COUNTER);
      case SUM, COMBINE, SECONDARY_SORT, MAP_ONLY, STAMP_ATTEMPT -> List.of(ProbedJob.LINE_COUNTER);
      case STREAMING, FAILING -> List.of();
    };
  }

  private static List<String> writeJar(Class<?> jobClass, Path directory) throws IOException {
    List<Class<?>> classes = new ArrayList<>(List.of(jobClass.getNestMembers()));
    classes.add(ProbedJob.class);
    Path jarFile = directory.resolve(jobClass.getSimpleName() + ".jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      for (Class<?> member : classes) {
        String name = member.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        try (InputStream bytecode =
            Objects.requireNonNull(member.getResourceAsStream("/" + name))) {
          bytecode.transferTo(jar);
        }
      }
    }
    return List.of(jarFile.toString());
  }
}
