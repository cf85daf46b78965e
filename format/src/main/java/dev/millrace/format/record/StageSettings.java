package dev.millrace.format.record;

import dev.millrace.table.pipeline.StageLayout;
import java.util.Optional;

/** What a job's settings say about its role as a stage of a pipeline. A single job has none. */
public record StageSettings(JobSettings settings) {
  private static final String UNPUBLISHED = "stage.unpublished";
  private static final String NAME = "stage.name";
  private static final String KEEPS_RESULT = "stage.keeps-result";
  private static final String KEEPS_KEYS = "stage.keeps-keys";
  private static final String RESULT_CLASS = "stage.result-class";
  private static final String SOURCE_PREFIX = "stage.source.";
  private static final String INPUT_PREFIX = "stage.input.";
  private static final String LOOKUP_TYPE_PREFIX = "stage.lookup-type.";

  public StageSettings withName(String name, boolean isPublished) {
    return with(NAME, name).with(UNPUBLISHED, Boolean.toString(!isPublished));
  }

  /** Declares that a later stage uses the result, and whether any needs its keys. */
  public StageSettings withResult(boolean keepsKeys) {
    return with(KEEPS_RESULT, "true").with(KEEPS_KEYS, Boolean.toString(keepsKeys));
  }

  public StageSettings withResultClass(Class<?> resultClass) {
    return with(RESULT_CLASS, resultClass.getName());
  }

  public StageSettings withSourceStage(int sourceIndex, String stageName) {
    return with(SOURCE_PREFIX + sourceIndex, stageName);
  }

  public StageSettings withSourceInput(int sourceIndex, String inputName) {
    return with(INPUT_PREFIX + sourceIndex, inputName);
  }

  /** Declares a left join, whose left records are the result of {@code stageName}. */
  public StageSettings withLeftStage(String stageName) {
    return with(StageLayout.LEFT_STAGE, stageName);
  }

  public Optional<String> findLeftStage() {
    return settings.getValue(StageLayout.LEFT_STAGE);
  }

  public StageSettings withLookupType(String stageName, String typeSignature) {
    return with(LOOKUP_TYPE_PREFIX + stageName, typeSignature);
  }

  public Optional<String> findName() {
    return settings.getValue(NAME);
  }

  public boolean isStage() {
    return findName().isPresent();
  }

  public boolean writesRows() {
    return !settings.isEnabled(UNPUBLISHED);
  }

  public boolean keepsResult() {
    return settings.isEnabled(KEEPS_RESULT);
  }

  public boolean keepsKeys() {
    return settings.isEnabled(KEEPS_KEYS);
  }

  /** Returns the binary name of the result's class, or empty if that is the job's value type. */
  public Optional<String> getResultClassName() {
    return settings.getValue(RESULT_CLASS);
  }

  public boolean isRightSource(int splitIndex) {
    return StageLayout.getSourceIndex(settings.values(), splitIndex) == 1;
  }

  /** Returns the stage whose result a split belongs to, or empty for a split of input files. */
  public Optional<String> findSourceStage(int splitIndex) {
    return settings.getValue(
        SOURCE_PREFIX + StageLayout.getSourceIndex(settings.values(), splitIndex));
  }

  public boolean readsFiles(int sourceIndex) {
    return settings.getValue(SOURCE_PREFIX + sourceIndex).isEmpty();
  }

  /**
   * Returns the settings with the options of the input that a split belongs to. The right source of
   * a self-join counts as another input, so that the spellings of the two are compared.
   */
  public JobSettings selectInput(int splitIndex) {
    int sourceIndex = StageLayout.getSourceIndex(settings.values(), splitIndex);
    Optional<String> input = settings.getValue(INPUT_PREFIX + sourceIndex);
    boolean isRepeated = sourceIndex == 1 && input.equals(settings.getValue(INPUT_PREFIX + 0));
    return input
        .map(name -> InputOption.selectInput(settings, name, isRepeated ? " (right source)" : ""))
        .orElse(settings);
  }

  public Optional<String> findLookupType(String stageName) {
    return settings.getValue(LOOKUP_TYPE_PREFIX + stageName);
  }

  public StageSettings with(String key, String value) {
    return new StageSettings(settings.withValue(key, value));
  }
}
