package dev.millrace.format.record;

import dev.millrace.table.pipeline.InputPredicates;
import dev.millrace.table.pipeline.PipelineGraph;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An option that says how input files are read. It applies to all inputs, or to a named one. */
public enum InputOption {
  FORMAT("--input-format", "format"),
  ENCODING("--encoding", "encoding"),
  DELIMITER("--delimiter", "delimiter"),
  QUOTING("--quoting", "quoting"),
  HEADER_LINE("--header-line", "header-line"),
  REPEATED_HEADER("--repeated-header", "repeated-header"),
  DECIMAL_SEPARATOR("--decimal-separator", "decimal-separator"),
  WHERE("--where", "where");

  /** The name by which an option refers to a pipeline's {@code --input}. */
  private static final String DEFAULT_INPUT_NAME = "input";

  private static final String PREFIX = "input.";
  private static final String SELECTED_INPUT = PREFIX + "name";
  private static final Pattern NAMED_VALUE = Pattern.compile("(?s)([\\w-]+)=(.+)");

  private final String flag;
  private final String key;

  InputOption(String flag, String key) {
    this.flag = flag;
    this.key = key;
  }

  /**
   * Returns {@code settings} with the options of a pipeline's input in place of the general ones.
   */
  public static JobSettings selectInput(JobSettings settings, String inputName) {
    return selectInput(settings, inputName, "");
  }

  /** Also appends {@code suffix} to the name that {@link #findSelectedInput} returns. */
  static JobSettings selectInput(JobSettings settings, String inputName, String suffix) {
    String name = getDisplayName(inputName);
    JobSettings selected =
        settings.withValue(
            SELECTED_INPUT,
            (inputName.equals(DEFAULT_INPUT_NAME) ? "the named input" : name) + suffix);
    for (InputOption option : values()) {
      Optional<String> value = settings.getValue(PREFIX + name + "." + option.key);
      if (value.isPresent()) {
        selected = selected.withValue(PREFIX + option.key, value.get());
      }
    }
    return selected;
  }

  /** Returns the name of the input that {@link #selectInput} chose. */
  public static Optional<String> findSelectedInput(JobSettings settings) {
    return settings.getValue(SELECTED_INPUT);
  }

  /** Returns the option's value. A keyword is in upper case. */
  public Optional<String> findValue(JobSettings settings) {
    return settings.getValue(PREFIX + key);
  }

  /**
   * Adds the option to the settings of a job or a pipeline.
   *
   * @param argument {@code VALUE}, or {@code NAME=VALUE} for one input of a pipeline
   * @throws IllegalArgumentException with a message for the user
   */
  public JobSettings addToSettings(JobSettings settings, String argument) {
    List<String> inputNames =
        PipelineGraph.fromSettings(settings.values()).stream()
            .flatMap(graph -> graph.listInputNames().stream())
            .map(InputOption::getDisplayName)
            .toList();
    Matcher named = NAMED_VALUE.matcher(argument);
    // A predicate may start with COLUMN=.
    if (named.matches() && (this != WHERE || inputNames.contains(named.group(1)))) {
      if (Collections.frequency(inputNames, named.group(1)) != 1) {
        throw new IllegalArgumentException(
            "%s %s must name one input of a pipeline; the inputs are %s"
                .formatted(flag, argument, inputNames));
      }
      return putValue(settings, PREFIX + named.group(1) + "." + key, parseValue(named.group(2)));
    }
    String value = parseValue(argument);
    // Most charsets decode any bytes, so the wrong one changes text without an error.
    if (this == ENCODING && inputNames.size() > 1 && !value.equals(StandardCharsets.UTF_8.name())) {
      throw new IllegalArgumentException(
          "the pipeline has the inputs %s; pass --encoding NAME=%s for each that is not UTF-8"
              .formatted(inputNames, argument));
    }
    return putValue(settings, PREFIX + key, value);
  }

  /** Replaces an earlier value, except that both of two predicates apply. */
  private JobSettings putValue(JobSettings settings, String setting, String value) {
    Optional<String> earlier = settings.getValue(setting).filter(_ -> this == WHERE);
    return settings.withValue(
        setting, earlier.map(other -> "(" + other + ") AND (" + value + ")").orElse(value));
  }

  private static String getDisplayName(String inputName) {
    return inputName.equals(PipelineGraph.DEFAULT_INPUT) ? DEFAULT_INPUT_NAME : inputName;
  }

  private String parseValue(String value) {
    return switch (this) {
      case FORMAT -> parseKeyword(value, "text", "tsv", "csv", "json", "parquet", "avro", "orc");
      case QUOTING -> parseKeyword(value, "double", "backslash", "none");
      case REPEATED_HEADER -> parseKeyword(value, "skip", "keep");
      case DECIMAL_SEPARATOR -> parseKeyword(value, "point", "comma");
      case HEADER_LINE -> requireMatch(value, "[1-9]\\d{0,5}", "a line number from 1 to 999999");
      case DELIMITER ->
          requireMatch(
              value.equals("tab") || value.equals("\\t") ? "\t" : value,
              "[\\x01-\\x7f&&[^\"\\r\\n]]",
              "tab, or one ASCII character other than a quote or a line terminator");
      case WHERE -> {
        InputPredicates.parseOption(value);
        yield value;
      }
      case ENCODING -> {
        Charset charset = Charset.forName(value, null);
        if (charset == null) {
          throw createValueError(value, "a charset such as windows-1252 or UTF-16");
        }
        yield charset.name();
      }
    };
  }

  private String parseKeyword(String value, String... keywords) {
    return requireMatch(
            value, "(?i)" + String.join("|", keywords), "one of " + String.join(", ", keywords))
        .toUpperCase(Locale.ROOT);
  }

  private String requireMatch(String value, String regex, String expected) {
    if (!value.matches(regex)) {
      throw createValueError(value, expected);
    }
    return value;
  }

  private IllegalArgumentException createValueError(String value, String expected) {
    return new IllegalArgumentException(
        "%s must be %s, not \"%s\"".formatted(flag, expected, value));
  }
}
