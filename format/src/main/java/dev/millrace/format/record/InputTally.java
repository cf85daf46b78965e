package dev.millrace.format.record;

import dev.millrace.table.pipeline.SpellingMasks;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The lines that readers skipped and the columns that they found. One thread updates it. */
public final class InputTally {
  /** Follows the name of a column that the predicate reads. */
  public static final String PREDICATE_COLUMN_SUFFIX = " of --where";

  /** Why a line is not a record. */
  public enum SkipReason {
    EMPTY_LINE("empty line"),
    BLANK_ROW("blank row"),
    TITLE("title line"),
    DIRECTIVE("directive"),
    REPEATED_HEADER("repeated header");

    /** The name in summaries, reports and the coordinator's log. */
    private final String label;

    SkipReason(String label) {
      this.label = label;
    }
  }

  private final Map<SkipReason, Long> skippedLineCounts = new EnumMap<>(SkipReason.class);
  private final Map<String, Long> filterCounts = new TreeMap<>();
  private final Map<String, Boolean> columnPresence = new TreeMap<>();
  private final Map<String, Boolean> headerEvidence = new TreeMap<>();
  private final SpellingMasks spellings = new SpellingMasks();
  private final Set<String> inexactMembers = new TreeSet<>();
  private final Set<String> shadowedMembers = new TreeSet<>();

  /** Appends the input that {@code settings} select, which tells apart a join's two columns. */
  public static String qualifyColumnName(String name, JobSettings settings) {
    return InputOption.findSelectedInput(settings)
        .map(input -> SpellingMasks.qualifyName(name, input))
        .orElse(name);
  }

  public void addSkippedLine(SkipReason reason) {
    skippedLineCounts.merge(reason, 1L, Long::sum);
  }

  public void addFilterCount(FilterCount kind, long count) {
    if (count > 0) {
      filterCounts.merge(kind.key, count, Long::sum);
    }
  }

  /** Returns the counts that are not 0, by their names in reports. */
  public Map<String, Long> getFilterCounts() {
    return new TreeMap<>(filterCounts);
  }

  /** Records whether some records have the column {@code name}, which the input must have. */
  public void addColumn(String name, boolean isPresent) {
    columnPresence.merge(name, isPresent, Boolean::logicalOr);
  }

  /** Records a header below a title, which the job must confirm by reading one of its names. */
  public void addTentativeHeader(String uri, long lineNumber, boolean isConfirmed) {
    String failure =
        ("Cannot read %s: line %d looks like the header, but the job reads no column by its names,"
                + " so it may be a record. Pass --header-line %2$d to skip the lines above it, or"
                + " --header-line 1 if the first line is the header")
            .formatted(uri, lineNumber);
    headerEvidence.merge(failure, isConfirmed, Boolean::logicalOr);
  }

  /** Returns whether each tentative header is confirmed, by the job's failure if it is not. */
  public Map<String, Boolean> getHeaderEvidence() {
    return new TreeMap<>(headerEvidence);
  }

  public SpellingMasks getSpellings() {
    return spellings;
  }

  /** Records that a JSON member supplied a column whose name is only similar. */
  public void addInexactMember(String description) {
    inexactMembers.add(description);
  }

  /** Records that such a member was ignored, because its object also had the exact name. */
  public void addShadowedMember(String description) {
    shadowedMembers.add(description);
  }

  public List<String> listInexactMembers() {
    return List.copyOf(inexactMembers);
  }

  public List<String> listShadowedMembers() {
    return List.copyOf(shadowedMembers);
  }

  public void addTally(InputTally other) {
    inexactMembers.addAll(other.inexactMembers);
    shadowedMembers.addAll(other.shadowedMembers);
    spellings.addColumns(other.spellings);
    other.skippedLineCounts.forEach(
        (reason, count) -> skippedLineCounts.merge(reason, count, Long::sum));
    other.filterCounts.forEach((key, count) -> filterCounts.merge(key, count, Long::sum));
    other.columnPresence.forEach(this::addColumn);
    other.headerEvidence.forEach(
        (failure, isConfirmed) -> headerEvidence.merge(failure, isConfirmed, Boolean::logicalOr));
  }

  /** Returns the number of skipped lines by the label of their reason. */
  public Map<String, Long> getSkippedLines() {
    Map<String, Long> counts = new TreeMap<>();
    skippedLineCounts.forEach((reason, count) -> counts.put(reason.label, count));
    return counts;
  }

  /** Returns, for each column that was looked for, whether any file or record has it. */
  public Map<String, Boolean> getColumnPresence() {
    return new TreeMap<>(columnPresence);
  }

  /**
   * Fails the job if this tally of its whole input lacks a column, has an ambiguous JSON member, or
   * may spell one value in two ways, as the coordinator does.
   */
  public void checkColumnsFound() {
    List<String> absentNames =
        columnPresence.entrySet().stream()
            .filter(entry -> !entry.getValue())
            .map(Map.Entry::getKey)
            .toList();
    if (!absentNames.isEmpty()) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          "No input file or record has the column "
              + String.join(", ", absentNames)
              + ". Correct the name, or declare it with @Column(mayBeAbsent = true) in Java or"
              + " MAY_BE_ABSENT in Python");
    }
    headerEvidence.forEach(
        (failure, isConfirmed) -> {
          if (!isConfirmed) {
            throw new TaskFailure(TaskFailure.Kind.INVALID_JOB, failure);
          }
        });
    for (String member : shadowedMembers) {
      if (inexactMembers.contains(member)) {
        throw new TaskFailure(
            TaskFailure.Kind.INVALID_JOB,
            "The JSON in cells has objects with both a column's name and the similar name "
                + member
                + ", and others with only the latter; add it to the columns that the job reads");
      }
    }
    checkSpellings(spellings, false);
  }

  /** Fails the job if {@link SpellingMasks#findConflict} finds one. */
  public static void checkSpellings(SpellingMasks masks, boolean isPipeline) {
    Optional<String> conflict = masks.findConflict(isPipeline);
    if (conflict.isPresent()) {
      throw new TaskFailure(TaskFailure.Kind.INVALID_JOB, conflict.get());
    }
  }
}
