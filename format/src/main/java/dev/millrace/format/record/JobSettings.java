package dev.millrace.format.record;

import dev.millrace.table.pipeline.Confinement;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The immutable settings that the client chooses and the engine reads; the coordinator only
 * forwards them. Packages define their own keys under a prefix, such as {@code streaming.} and
 * {@code output.}.
 */
public record JobSettings(Map<String, String> values) {
  /** The artifact name of a Java job's jar. */
  public static final String JAR_ARTIFACT_NAME = "millrace-job.jar";

  /** The setting that every streaming job has, and no other job. */
  public static final String STREAMING_MAPPER = "streaming.mapper";

  private static final String JOB_CLASS = "java.class";
  private static final String MAP_COUNT = "job.mapCount";
  private static final String LIBRARIES = "java.libraries";
  private static final String HEADER = "input.header";

  public JobSettings {
    values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
  }

  /** Returns the settings of the Java job whose class has the binary name {@code className}. */
  public static JobSettings forJavaJob(String className) {
    return new JobSettings(Map.of(JOB_CLASS, className));
  }

  /** Returns the class of a Java job, or empty for a streaming job. */
  public Optional<String> getJobClassName() {
    return getValue(JOB_CLASS);
  }

  /** Returns the artifact names of a Java job's library jars, in class path order. */
  public List<String> getLibraryNames() {
    return getNames(LIBRARIES);
  }

  public JobSettings withLibraryNames(List<String> names) {
    return withNames(LIBRARIES, names);
  }

  /** Returns whether the job provably cannot read its host; see {@link Confinement}. */
  public boolean isConfined() {
    return Confinement.isConfined(values);
  }

  public boolean isStreamingJob() {
    return getValue(STREAMING_MAPPER).isPresent();
  }

  public JobSettings withConfinement(boolean isConfined) {
    return isConfined ? withValue(Confinement.SETTING, "true") : this;
  }

  /** Returns the number of splits, which the process that runs a task adds after planning. */
  public int getMapCount() {
    return getValue(MAP_COUNT).map(Integer::parseInt).orElse(0);
  }

  public JobSettings withMapCount(int mapCount) {
    return withValue(MAP_COUNT, Integer.toString(mapCount));
  }

  /** Returns a list of names, which cannot contain a slash. */
  public List<String> getNames(String key) {
    return getValue(key).map(names -> List.of(names.split("/"))).orElse(List.of());
  }

  public JobSettings withNames(String key, List<String> names) {
    return names.isEmpty() ? this : withValue(key, String.join("/", names));
  }

  /** Returns whether the first line of each input file holds column names. */
  public boolean hasHeader() {
    return isEnabled(HEADER) || InputOption.HEADER_LINE.findValue(this).isPresent();
  }

  public JobSettings withHeader(boolean hasHeader) {
    return withValue(HEADER, Boolean.toString(hasHeader));
  }

  /** Returns the charset of text input. */
  public Charset getEncoding() {
    return InputOption.ENCODING
        .findValue(this)
        .map(Charset::forName)
        .orElse(StandardCharsets.UTF_8);
  }

  public Optional<String> getValue(String key) {
    return Optional.ofNullable(values.get(key));
  }

  public boolean isEnabled(String key) {
    return Boolean.parseBoolean(values.get(key));
  }

  public JobSettings withValue(String key, String value) {
    var updated = new TreeMap<>(values);
    updated.put(key, value);
    return new JobSettings(updated);
  }
}
