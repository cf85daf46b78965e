package dev.millrace.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnOptionsTest extends LocalRunFixture {
  private static final String JOB =
      """
      import dev.millrace.api.*;
      import java.math.*;
      import java.time.*;
      import java.time.temporal.*;
      import java.util.*;
      public class Bill implements Mapper<Bill.Event, Instant, Bill.Totals> {
        record Event(@Column(epochUnit = ChronoUnit.MILLIS) Instant time, @Column(aliases = "old_cost") Optional<BigDecimal> price) {}
        record Totals(@Sum Optional<BigDecimal> cost, @Sum Optional<Integer> pricedCount, @Sum long count) {}
        public void map(Event event, Emitter<Instant, Totals> output) {
          output.emit(event.time(), new Totals(event.price(), event.price().map(price -> 1), 1));
        }
      }
      """;

  @Test
  void sumsOptionalValuesOfARenamedColumnByEpochTime() throws IOException {
    writeInput("a.csv", "time,Old Cost\n1500,1.25\n1500,\n-1,\n");
    writeInput("b.csv", "old_cost,time,price\n9,1500,2\n");
    writeInput(
        "c.json", "{\"time\":1500,\"oldCost\":0.5}\n{\"time\":1500,\"price\":10,\"old_cost\":9}\n");
    Path job = writeFile("Bill.java", JOB);

    assertThat(computeParts(job, "--reducers", 1))
        .containsExactly(
            "1969-12-31T23:59:59.999Z\t\t\t1\n1970-01-01T00:00:01.500Z\t13.75\t4\t5\n");
    assertThat(computeParts(job, "--reducers", 1, "--where", "price < 3"))
        .containsExactly("1970-01-01T00:00:01.500Z\t3.75\t3\t3\n");
    writeInput("e.csv", "time,price\n1500,0.25\n1500,7\n");
    writeInput("f.json", "{\"time\":1500,\"price\":1}\n");
    assertThat(computeParts(job, "--reducers", 1, "--where", "old_cost < 3"))
        .containsExactly("1970-01-01T00:00:01.500Z\t3.00\t4\t4\n");
    writeInput("d.csv", "time,price\n1799280000000000,1\n");
    assertThat(captureError(1, job)).contains("outside the years 1 to 9999");
  }

  @Test
  void readsAPartitionDirectoryByItsAlias() throws IOException {
    for (String partition : List.of("price=1", "old_cost=20", "price=300/old_cost=9")) {
      Files.createDirectories(input.resolve(partition));
      writeInput(partition + "/a.csv", "time,note\n0,a\n");
      writeInput(partition + "/b.json", "{\"time\":0}\n");
    }
    Path job = writeFile("Bill.java", JOB);

    assertThat(computeParts(job, "--reducers", 1))
        .containsExactly("1970-01-01T00:00:00Z\t642\t6\t6\n");
    assertThat(computeParts(job, "--reducers", 1, "--where", "price = 20"))
        .containsExactly("1970-01-01T00:00:00Z\t40\t2\t2\n");
    assertThat(computeParts(job, "--reducers", 1, "--where", "old_cost < 5"))
        .containsExactly("1970-01-01T00:00:00Z\t2\t2\t2\n");
  }
}
