package dev.millrace.format.reader;

import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.Syntax;
import dev.millrace.format.text.RangeReader;
import dev.millrace.storage.Compression;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The format of an input file. Splits are byte ranges in every format. */
public enum InputFormat {
  /** Lines whose separator, if they have one, is not declared. */
  TEXT(null),
  TSV(Syntax.DELIMITED, ".tsv", ".tab"),
  CSV(Syntax.CSV, ".csv"),
  JSON(Syntax.JSON, ".json", ".jsonl", ".ndjson"),
  PARQUET(null, ".parquet", ".parq", ".pq"),
  AVRO(null, ".avro"),
  ORC(null, ".orc");

  private static final int PREFIX_BYTES = 68;

  /** Printable magic numbers count only with binary data after them: "ORCL" may start a text. */
  private static final Map<InputFormat, Pattern> SIGNATURES =
      Map.of(
          PARQUET,
          Pattern.compile("PAR1\\x15"),
          AVRO,
          Pattern.compile("Obj\\x01"),
          ORC,
          Pattern.compile("(?s)ORC.{0,64}[\\x00\\x08]"));

  @SuppressWarnings("ImmutableEnumChecker") // The result of List.of.
  private final List<String> suffixes;

  final @Nullable Syntax syntax;

  InputFormat(@Nullable Syntax syntax, String... suffixes) {
    this.syntax = syntax;
    this.suffixes = List.of(suffixes);
  }

  /** Returns the format that the job declares for all of its files. */
  public static Optional<InputFormat> fromSettings(JobSettings settings) {
    return InputOption.FORMAT.findValue(settings).map(InputFormat::valueOf);
  }

  /** Returns whether a file has a schema and no lines. */
  public boolean isBinary() {
    return this == PARQUET || this == AVRO || this == ORC;
  }

  public JobSettings addToSettings(JobSettings settings) {
    return InputOption.FORMAT.addToSettings(settings, name());
  }

  /** Returns the format that a name's suffix denotes, in either case, before any compression's. */
  public static Optional<InputFormat> fromFileName(String fileName) {
    int end =
        Compression.fromFileName(fileName) == Compression.NONE
            ? fileName.length()
            : fileName.lastIndexOf('.');
    String name = fileName.substring(0, end).toLowerCase(Locale.ROOT);
    return Arrays.stream(values())
        .filter(format -> format.suffixes.stream().anyMatch(name::endsWith))
        .findFirst();
  }

  /**
   * Returns a stored offset in the range that owns the record which a message locates at {@code
   * recordOffset}. The first range of a compressed or transcoded file owns all of it.
   */
  public static long findOwnedOffset(
      ObjectStore storage, InputFile file, JobSettings settings, long recordOffset)
      throws IOException {
    if (recordOffset >= file.length()) {
      return 0;
    }
    if (resolveFormat(storage, file, settings).isBinary()) {
      return recordOffset;
    }
    return settings.getEncoding().equals(StandardCharsets.UTF_8)
        ? RangeReader.findOwnedOffset(storage, file, recordOffset)
        : 0;
  }

  /** Returns the declared format, else that of the file's suffix. */
  static Optional<InputFormat> findNamedFormat(InputFile file, JobSettings settings) {
    if (file.tableFile() != null) {
      return Optional.of(PARQUET);
    }
    return fromSettings(settings).or(() -> fromFileName(file.path().getName()));
  }

  /** Returns the result of {@link #findNamedFormat}, else the format of the file's first bytes. */
  public static InputFormat resolveFormat(ObjectStore storage, InputFile file, JobSettings settings)
      throws IOException {
    Optional<InputFormat> format = findNamedFormat(file, settings);
    if (format.isPresent()) {
      return format.get();
    }
    var prefixRange = new FileRange(0, Math.min(file.length(), PREFIX_BYTES));
    try (InputStream input = storage.openPinnedFile(file).openRanges(List.of(prefixRange))) {
      String prefix = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
      return SIGNATURES.entrySet().stream()
          .filter(entry -> entry.getValue().matcher(prefix).lookingAt())
          .map(Map.Entry::getKey)
          .findAny()
          .orElse(TEXT);
    }
  }
}
