package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The key types and the output columns of Python jobs. */
class PythonOutputTest extends LocalRunFixture {
  private static final String IMPORTS =
      """
      from datetime import date, datetime, timedelta, timezone
      from decimal import Decimal
      from typing import Optional
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", "def combine(key, values): return list(values)\n"})
  void keysGroupAndSortAsInDict(String combineFunction) throws IOException {
    writeInput("a", "x\n");
    Path job =
        writeFile(
            "job.py",
            IMPORTS
                + combineFunction
                + """
                NUMBERS = [1.0, 1, Decimal("1.00"), 2, 2.0, -0.0, 0, Decimal("0.50"), 0.5, 0.1, -0.1, 2**60, 2.0**60]
                NUMBERS += [sign * (base + Decimal(fraction)) for sign in (1, -1) for base in (0, 2**60 - 1, 2**60, 2**60 + 1)
                            for fraction in ("0.1", "0.10", "0.100000001", "0.09", "0")]
                NUMBERS += [Decimal("0.1000000000000000001"), Decimal("0.10000000000000001"), Decimal("0.99999999999999999999")]
                NOON = datetime(2027, 1, 7, 12, tzinfo=timezone.utc)
                GROUPS = [NUMBERS, [date(2027, 1, 7), date.min, date(2027, 1, 7)], [datetime.max, datetime(1969, 1, 1, 0, 0, 0, 1)],
                          [NOON.astimezone(timezone(timedelta(hours=2))), NOON, NOON - timedelta(days=1)]]
                KEYS = [(index, key) for index, keys in enumerate(GROUPS) for key in keys]
                expected = {}
                for index, key in enumerate(KEYS):
                    expected.setdefault(key, []).append(index)
                expected = sorted(expected.items())

                def map(line):
                    return [(key, index) for index, key in enumerate(KEYS)]

                def reduce(key, indexes):
                    assert repr((key, list(indexes))) == repr(expected.pop(0))
                    return None if expected else "complete"
                """);

    assertThat(computeParts(job)).containsExactly("3\t2027-01-07T14:00:00+02:00\tcomplete\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "json"})
  void declaredColumnsAreReadBackEqual(String format) throws IOException {
    writeInput("a", "x\n");
    String declarations =
        """
        %s = {"dt": date, "name": Optional[str], "count": int, "ratio": float, "is_click": bool,
            "time": datetime, "total": Decimal, "cost": Optional[%s]}
        ROWS = [
            (date(1969, 1, 7), None, -2**63, 1e-300, True, datetime(1969, 1, 1, 0, 0, 0, 1, timezone.utc), Decimal("1E+3"), None),
            (date(2027, 1, 7), "a\\t\\n\\0é", 7, 2, False, datetime(2027, 1, 7, tzinfo=timezone(timedelta(hours=2))), 5, Decimal("-0.5")),
            (date(2027, 1, 7), "", 8, 0.1, False, datetime(2027, 1, 7, tzinfo=timezone.utc), 0, 0),
        ]
        """;
    Path writer =
        writeFile(
            "writer.py",
            IMPORTS
                + declarations.formatted("OUTPUT_COLUMNS", "\"decimal(9, 2)\"")
                + """
                def map(line):
                    yield None, ROWS[0]
                    yield ROWS[1][:2], ROWS[1][2:]
                    yield ROWS[2][0], dict(list(zip(OUTPUT_COLUMNS, ROWS[2]))[:0:-1])
                """);
    Outcome outcome =
        runJob(writer, "--reducers=0", "--output-format", format, "--partition-by=dt");
    assertThat(outcome.exitCode()).as(outcome.stderr()).isZero();
    assertThat(listNames(output)).containsExactly("dt=1969-01-07", "dt=2027-01-07");

    input = Files.move(output, directory.resolve("table"));
    Path reader =
        writeFile(
            "reader.py",
            IMPORTS
                + declarations.formatted("INPUT_COLUMNS", "Decimal")
                + "def map(row): yield ROWS.index(tuple(row.values())), None\n");
    assertThat(String.join("", computeParts(reader, "--reducers=0"))).isEqualTo("0\n1\n2\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      None, 1       | declare OUTPUT_COLUMNS
      line, None    | declare OUTPUT_COLUMNS
      (line, 1), 1  | a key of 2 column(s)
      """)
  void shiftedColumnsFailInOneTaskAndAcrossTasks(String pair, String expected) throws IOException {
    writeInput("a", "a\nb\n");
    Path job =
        writeFile("job.py", "def map(line): yield (line, 1) if line == 'a' else (" + pair + ")\n");

    for (int splitBytes : new int[] {2, 100}) {
      assertThat(captureError(1, job, "--reducers=0", "--split-size", splitBytes))
          .contains("must have the same columns", expected);
    }
  }

  @Test
  void taskWithoutRowsGetsTheHeaderOfTheOthers() throws IOException {
    writeInput("a", "a\nb\n");
    Path job = writeFile("job.py", "def map(line): return None if line == 'a' else (line, 1)\n");

    assertThat(computeParts(job, "--reducers=0", "--split-size=2", "--output-header"))
        .containsExactly("column_1\tcolumn_2\n", "column_1\tcolumn_2\nb\t1\n");
  }

  @Test
  void noneKeepsItsDeclaredColumn() throws IOException {
    writeInput("a", "x\n");
    Path job =
        writeFile(
            "job.py",
            IMPORTS
                + """
                OUTPUT_COLUMNS = {"country": Optional[str], "cost": Optional[int]}
                def map(line): return [("US", 5), (None, 70), ("DE", None)]
                def reduce(country, costs): return list(costs)
                """);

    assertThat(computeParts(job)).containsExactly("\t70\nDE\t\nUS\t5\n");
    assertThat(computeParts(job, "--output-format=csv", "--output-header"))
        .containsExactly("country,cost\n,70\nDE,\nUS,5\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2 | ["a"]                  | 1                    | assign OUTPUT_COLUMNS once
          2 | {"a": "decimal(39,2)"} | 1                    | up to 38 digits
          2 | {"a.b": int}           | 1                    | has a dot
          1 | {"a": int}             | 1.5                  | column a cannot hold 1.5
          1 | {"a": int}             | 2**63                | signed 64-bit
          1 | {"a": int}             | None                 | column a cannot hold None
          1 | {"a": Decimal}         | 0.1                  | the column's type is Decimal
          1 | {"a": date}            | datetime(2027, 1, 7) | has a time of day
          1 | {"a": int}             | (1, 2)               | does not have the columns ['a']
          1 | {"a": int}             | {"b": 1}             | are not the last columns
          1 | {"a": "decimal(4,2)"}  | Decimal("0.001")     | DECIMAL(4, 2) cannot hold exactly
          1 | {"a": "decimal(4,2)"}  | 100                  | DECIMAL(4, 2) cannot hold exactly
          """)
  void mismatchWithDeclarationIsNamed(int exitCode, String columns, String value, String expected)
      throws IOException {
    writeInput("a", "x\n");
    Path job =
        writeFile(
            "job.py",
            IMPORTS
                + "OUTPUT_COLUMNS = %s\ndef map(line): yield None, %s\n".formatted(columns, value));

    assertThat(captureError(exitCode, job, "--reducers=0", "--output-format=parquet"))
        .contains(expected);
  }
}
