package dev.millrace.engine.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Emitter;
import dev.millrace.api.Mapper;
import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.TextComponent;
import dev.millrace.engine.program.InputTally;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.StageSettings;
import dev.millrace.engine.table.TextColumn;
import dev.millrace.engine.table.TextSpellings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the text columns that a join's mapper copies to its key in one split. Their spellings are
 * tallied under the key's name too, where they meet those of the other input. A column that is only
 * copied to the value, or that the mapper normalizes, is not compared.
 */
final class JoinKeyTracker implements Mapper<Object, Object, Object>, Emitter<Object, Object> {
  /**
   * A column is copied if it equals one in this many keys. The others may be totals or
   * placeholders, whereas a column that equals the key by chance does so less often.
   */
  private static final int MAX_KEYS_PER_MATCH = 4;

  /** A column that equals none of this many first keys is no longer compared, to save time. */
  private static final int TRIAL_KEY_COUNT = 1000;

  /** A column that may be copied to a component of the key. */
  private static final class Candidate {
    final TextComponent column;
    final TextComponent keyComponent;

    // These describe the emitted keys, which omit the records that the mapper drops.
    final TextSpellings spellings = new TextSpellings();
    boolean hasTrailingZero;
    long keyCount;
    long matchCount;

    Candidate(TextComponent column, TextComponent keyComponent) {
      this.column = column;
      this.keyComponent = keyComponent;
    }

    void observeKey(Text text) {
      byte[] bytes = TextAccess.getBytes(text);
      int start = TextAccess.getStart(text);
      int end = TextAccess.getEnd(text);
      spellings.observeCell(bytes, start, end);
      hasTrailingZero |= TextColumn.isNoncanonicalNumber(bytes, start, end);
      matchCount++;
    }
  }

  private final Mapper<Object, Object, Object> mapper;
  private final List<Candidate> candidates;
  private final JobSettings inputSettings;
  private final InputTally tally;
  private @Nullable Emitter<Object, Object> output;
  private @Nullable Object currentRecord;

  private JoinKeyTracker(
      Mapper<Object, Object, Object> mapper,
      List<Candidate> candidates,
      JobSettings inputSettings,
      InputTally tally) {
    this.mapper = mapper;
    this.candidates = candidates;
    this.inputSettings = inputSettings;
    this.tally = tally;
  }

  /** Returns the mapper of {@code instance}, wrapped if it joins two inputs of files by text. */
  static Mapper<Object, Object, Object> wrapMapper(JobInstance instance, InputTally tally) {
    Mapper<Object, Object, Object> mapper = instance.getMapper();
    StageSettings stage = instance.context.getStage();
    if (!stage.joinsFiles() || instance.context.getPartitionCount() == 0) {
      return mapper;
    }
    int splitIndex = instance.context.getTaskIndex();
    JobClass jobClass = instance.code.jobClass;
    DataType inputType = jobClass.getInputType(stage.isRightSource(splitIndex));
    List<Candidate> candidates =
        inputType == null ? List.of() : listCandidates(inputType, jobClass);
    return candidates.isEmpty()
        ? mapper
        : new JoinKeyTracker(mapper, candidates, stage.selectInput(splitIndex), tally);
  }

  /** Omits the components of the key that only sort a group. */
  private static List<Candidate> listCandidates(DataType inputType, JobClass jobClass) {
    List<DataType> groupColumns =
        jobClass.keyType().getColumns().subList(0, jobClass.groupColumnCount());
    List<TextComponent> columns = TextComponent.listComponents(inputType);
    List<Candidate> candidates = new ArrayList<>();
    for (TextComponent keyComponent : TextComponent.listComponents(jobClass.keyType())) {
      String path = keyComponent.type().name() + ".";
      if (groupColumns.stream().anyMatch(group -> path.startsWith(group.name() + "."))) {
        columns.forEach(column -> candidates.add(new Candidate(column, keyComponent)));
      }
    }
    return candidates;
  }

  @Override
  public void map(Object input, Emitter<Object, Object> output) throws Exception {
    this.output = output;
    currentRecord = input;
    mapper.map(input, this);
  }

  /** Requires that the reader has tallied its columns, which it does at the end of the split. */
  @Override
  public void finishMap(Emitter<Object, Object> output) throws Exception {
    this.output = output;
    currentRecord = null;
    mapper.finishMap(this);
    for (Candidate candidate : candidates) {
      if (candidate.matchCount > 0
          && MAX_KEYS_PER_MATCH * candidate.matchCount >= candidate.keyCount) {
        tally.copySpellings(
            InputTally.qualifyColumnName(candidate.column.columnName(), inputSettings),
            "that each input copies to " + candidate.keyComponent.type().name() + " of the join",
            candidate.hasTrailingZero,
            candidate.spellings.getNoncanonicalTypeMask());
      }
    }
  }

  @Override
  public void emit(Object key, Object value) {
    Objects.requireNonNull(output).emit(key, value);
    for (int index = candidates.size() - 1; index >= 0; index--) {
      Candidate candidate = candidates.get(index);
      Object columnText = candidate.column.getter().apply(currentRecord);
      Object keyText = candidate.keyComponent.getter().apply(key);
      if (columnText == null || keyText == null) {
        continue;
      }
      candidate.keyCount++;
      Text text = toText(keyText);
      if (columnText instanceof String string
          ? text.contentEquals(string)
          : text.equals(columnText)) {
        candidate.observeKey(text);
      } else if (hasDigit(text)
          || (candidate.matchCount == 0 && candidate.keyCount == TRIAL_KEY_COUNT)) {
        candidates.remove(index);
      }
    }
  }

  @Override
  public Counter getCounter(String name) {
    return Objects.requireNonNull(output).getCounter(name);
  }

  /** Another key with a digit may be converted or derived, unlike "ALL" or "unknown". */
  private static boolean hasDigit(Text key) {
    return key.toString().chars().anyMatch(Character::isDigit);
  }

  private static Text toText(Object textOrString) {
    return textOrString instanceof Text text ? text : Text.of((String) textOrString);
  }
}
