package dev.millrace.systemtests;

import static dev.millrace.systemtests.SharedCluster.readRows;
import static dev.millrace.systemtests.SharedCluster.runAndCompare;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.testsupport.ExternalPrograms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a cluster's fold of declared aggregates with a sequential run and with plain Python. */
@Order(1)
class PythonAggregatesIT {
  /** As a script, it writes seeded events to its argument and prints the expected rows. */
  @SuppressWarnings("InlineFormatString") // The program is too long for the test method.
  private static final String JOB =
      """
      import decimal, json, random, sys
      from datetime import date, datetime, timedelta, timezone
      from decimal import Decimal
      from typing import Optional

      INPUT_COLUMNS = {"name": Optional[str], "day": date, "time": datetime, "count": int, "ratio": float,
                       "flag": bool, "price": Optional[%s]}
      KEY_COLUMNS = {"name": Optional[str], "day": date}
      AGGREGATES = {"count": (sum, int), "price": (sum, Optional[Decimal]), "time": (max, datetime),
                    "ratio": (min, float), "flag": (max, bool), %s}
      SOURCES = {"low": "price", "high": "price", "label": "name"}
      NAMES = [SOURCES.get(name, name) for name in AGGREGATES]

      %s

      def reduce(key, values):
          (totals,) = values
          yield repr(totals)

      if __name__ == "__main__":
          decimal.getcontext().prec = 100
          generator, groups = random.Random(1), {}
          with open(sys.argv[1], "w") as file:
              for index in range(6000):
                  digits = 37 if index == 4000 else generator.choice([3, 18, 20])
                  price = Decimal(generator.randrange(-10**digits, 10**digits)).scaleb(-4)
                  row = dict(
                      name=generator.choice([None, "", "\\1é", *"abcdefgh"]),
                      day=date(1969, 12, 1) + timedelta(generator.randrange(150)),
                      time=datetime.fromtimestamp(generator.randrange(-10**12, 10**12) / 1000, timezone.utc),
                      count=generator.randrange(-2**63, 2**63), ratio=generator.uniform(-1, 1), flag=generator.random() < 0.2,
                      price=generator.choice([None, price]), kept=index %% 3)
                  print(json.dumps(row, default=str), file=file)
                  if row["kept"]:
                      groups.setdefault((row["name"], row["day"]), []).append(row)
          for (name, day), rows in groups.items():
              columns = [[row[name] for row in rows if row[name] is not None] for name in NAMES]
              totals = tuple(fold(column) if column else None for (fold, _), column in zip(AGGREGATES.values(), columns))
              sys.stdout.buffer.write(f"{name or ''}\\t{day}\\t{totals!r}\\n".encode())
      """;

  private static final String MAP =
      "def map(row): yield (row['name'], row['day']), tuple(row[name] for name in NAMES)";
  private static final String MAP_BATCH =
      """
      def map_batch(table):
          table = table.take(list(range(len(table))) * 2).slice(len(table) // 2, len(table))
          return table.select(["name", "day", *NAMES]).rename_columns(["name", "day", *AGGREGATES])
      """;

  /** These have no fixed-width form, and are folded after the sort. */
  private static final String EXTREMES =
      "'low': (min, Optional[Decimal]), 'high': (max, Optional[Decimal]), 'label': (min, Optional[str])";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void totalsEqualThoseOfPlainPython(boolean isBatch, boolean hasExtremes) throws Exception {
    String python = isBatch ? ExternalPrograms.assumePyarrow() : "python3";
    Path job =
        Files.writeString(
            directory.resolve("job.py"),
            JOB.formatted(
                isBatch ? "'decimal(38, 4)'" : "Decimal",
                hasExtremes ? EXTREMES : "",
                isBatch ? MAP_BATCH : MAP));
    Path input = directory.resolve("events.jsonl");
    Process script = new ProcessBuilder(python, job.toString(), input.toString()).start();
    List<String> expected = script.inputReader().lines().sorted().toList();
    assertThat(script.waitFor()).isZero();

    Path output =
        runAndCompare(
            directory,
            job,
            List.of("--python", python, "--input", input, "--where", "kept > 0"),
            List.of("--split-size=300k", "--reducers=2"));

    assertThat(readRows(output).stream().sorted()).hasSizeGreaterThan(1000).isEqualTo(expected);
  }
}
