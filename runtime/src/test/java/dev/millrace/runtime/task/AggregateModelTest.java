package dev.millrace.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.Emitter;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.Mapper;
import dev.millrace.api.Max;
import dev.millrace.api.Min;
import dev.millrace.api.Sum;
import dev.millrace.runtime.javajob.JavaProgramLoader;
import dev.millrace.runtime.program.JobProgram;
import dev.millrace.runtime.task.TaskFixture.MapOutput;
import dev.millrace.runtime.task.TaskFixture.SingleReduce;
import dev.millrace.runtime.task.TaskResult.ReduceSummary;
import dev.millrace.shuffle.segment.ShuffleTotals;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares folds in the hash table, in spills and in the reducer with plain Java arithmetic. */
class AggregateModelTest {

  /** From this seed on, each map's sums of balances fit in 64 bits. */
  private static final int FIRST_NARROW_SEED = 36;

  @TempDir Path directory;

  record Totals(
      @Sum long balance,
      @Sum BigDecimal cost,
      @Min BigDecimal lowest,
      @Sum int count,
      @Max BigDecimal highest,
      @Min Instant first,
      @Max Instant last,
      @Min double coldest,
      @Max long largest) {
    Totals fold(Totals other) {
      Comparator<BigDecimal> byValue = Comparator.naturalOrder();
      return new Totals(
          balance + other.balance,
          cost.add(other.cost),
          BinaryOperator.maxBy(byValue.reversed().thenComparingInt(BigDecimal::scale))
              .apply(lowest, other.lowest),
          count + other.count,
          BinaryOperator.maxBy(byValue.thenComparingInt(BigDecimal::scale))
              .apply(highest, other.highest),
          first.isBefore(other.first) ? first : other.first,
          last.isAfter(other.last) ? last : other.last,
          Double.compare(coldest, other.coldest) < 0 ? coldest : other.coldest,
          Math.max(largest, other.largest));
    }

    String format() {
      return "%d\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%d"
          .formatted(
              balance,
              cost.toPlainString(),
              lowest.toPlainString(),
              count,
              highest.toPlainString(),
              first,
              last,
              coldest,
              largest);
    }
  }

  static class RandomJob implements Mapper<Line, Integer, Totals> {
    private int seed;
    private int mapIndex;

    @Override
    public void setUp(JobContext context) {
      seed = Integer.parseInt(context.getParameter("seed"));
      mapIndex = context.getTaskIndex();
    }

    @Override
    public void map(Line line, Emitter<Integer, Totals> output) {}

    @Override
    public void finishMap(Emitter<Integer, Totals> output) {
      generateSplit(seed, mapIndex, output::emit);
    }

    /** The balances of a key cancel over three maps, while partial sums exceed 64 bits. */
    static void generateSplit(int seed, int mapIndex, BiConsumer<Integer, Totals> output) {
      var shared = new Random(seed);
      var random = new Random(31L * seed + mapIndex + 1);
      int keyCount = List.of(1, 20, 1500).get(seed % 3);
      for (int index = 0; index < 3000; index++) {
        int key = shared.nextInt(keyCount);
        long balance =
            (shared.nextLong() >>> (seed < FIRST_NARROW_SEED ? 1 : 16) >>> shared.nextInt(40))
                * (mapIndex % 3 - 1);
        BigDecimal amount = generateDecimal(random, seed / 3 % 6);
        Instant time = Instant.ofEpochSecond(random.nextInt(-2, 2), random.nextInt(3) * 1000L);
        double temperature = List.of(0.0, -0.0, Double.NaN, 1.5, -2.5).get(random.nextInt(5));
        output.accept(
            key,
            new Totals(
                balance, amount, amount, 1, amount, time, time, temperature, random.nextLong()));
      }
    }

    static BigDecimal generateDecimal(Random random, int shape) {
      return switch (shape) {
        case 0 -> BigDecimal.valueOf(random.nextInt(-500, 100_000), 4);
        case 1 -> BigDecimal.valueOf(random.nextInt(-2, 3)).setScale(random.nextInt(5));
        case 2 ->
            BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(-3, 25));
        case 3 -> generateUnscaled(random, 127, 18);
        case 4 -> generateUnscaled(random, random.nextInt(128), random.nextInt(3));
        default ->
            random.nextInt(1500) == 0
                ? generateUnscaled(random, 200, random.nextInt(100))
                : generateDecimal(random, 2);
      };
    }

    static BigDecimal generateUnscaled(Random random, int bitCount, int scale) {
      var magnitude = new BigInteger(bitCount, random);
      return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.not(), scale);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 36);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void totalsEqualThoseOfPlainJava(int seed) throws IOException {
    var worker = new TaskFixture(directory, seed < 18 ? 64 << 10 : 8 << 20);
    assertTotals(worker, seed, 3);
  }

  /** Segments arrive twice while the reducer waits, and exceed the smaller budgets. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void totalsOfManyMapsEqualThoseOfPlainJava(int seed) throws IOException {
    var worker = new TaskFixture(directory, seed < 18 ? (128 << 10) << seed % 5 : 32 << 20);
    worker.encoding = TaskFixture.listEncodings().get(seed % 5);
    worker.verifiesPrefix = seed % 4 == 0;
    assertTotals(worker, seed + FIRST_NARROW_SEED * (seed % 2), 9);
  }

  record OptionalTotals(
      @Sum Optional<BigDecimal> cost, @Sum Optional<Integer> count, @Sum long all) {}

  /** Key 0 has no addend, key 1 has some in only one map, and the addends of key 2 cancel. */
  static class OptionalJob implements Mapper<Line, Integer, OptionalTotals> {
    private int mapIndex;

    @Override
    public void setUp(JobContext context) {
      mapIndex = context.getTaskIndex();
    }

    @Override
    public void map(Line line, Emitter<Integer, OptionalTotals> output) {}

    @Override
    public void finishMap(Emitter<Integer, OptionalTotals> output) {
      for (int index = 0; index < 3000; index++) {
        int key = index % 3;
        Optional<Integer> count =
            Optional.of(2 * mapIndex - 1).filter(_ -> key + mapIndex >= 2 && key > 0);
        output.emit(
            key, new OptionalTotals(count.map(value -> BigDecimal.valueOf(value, 2)), count, 1));
      }
    }
  }

  @Test
  void anOptionalSumIsEmptyOnlyWithoutAddends() throws IOException {
    var worker = new TaskFixture(directory, 8 << 20);
    try (JobProgram program =
        JavaProgramLoader.copyProgram(OptionalJob.class, Map.of(), directory)) {
      List<MapOutput> outputs = List.of(worker.runMap(program, 0), worker.runMap(program, 1));
      SingleReduce reduce = worker.createReduce(program, 0, 2);
      for (int mapIndex = 0; mapIndex < 2; mapIndex++) {
        TaskFixture.deliverSegment(reduce, mapIndex, outputs.get(mapIndex).readSegment(0));
      }
      reduce.run();
    }

    assertThat(Files.readAllLines(worker.directory.resolve("attempt-2")))
        .containsExactly("0\t\t\t2000", "1\t10.00\t1000\t2000", "2\t0.00\t0\t2000");
  }

  private void assertTotals(TaskFixture worker, int seed, int mapCount) throws IOException {
    var reference = new TaskFixture(directory, 1 << 20);
    Map<Integer, Totals> expected = new TreeMap<>();
    try (JobProgram program =
        JavaProgramLoader.copyProgram(RandomJob.class, Map.of("seed", "" + seed), directory)) {
      List<MapOutput> outputs = new ArrayList<>();
      for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
        outputs.add(worker.runMap(program, mapIndex));
        assertThat(outputs.getLast().summary().digest())
            .isEqualTo(reference.runMap(program, mapIndex).summary().digest());
        RandomJob.generateSplit(
            seed, mapIndex, (key, totals) -> expected.merge(key, totals, Totals::fold));
      }
      SingleReduce reduce = worker.createReduce(program, 0, mapCount);
      CompletableFuture<TaskResult> result = CompletableFuture.supplyAsync(reduce::run);
      for (int mapIndex = mapCount - 1; mapIndex >= 0; mapIndex--) {
        byte[] segment = outputs.get(mapIndex).readSegment(0);
        assertThat(TaskFixture.deliverSegment(reduce, mapIndex, segment)).isTrue();
        if (mapIndex > 0) {
          assertThat(TaskFixture.deliverSegment(reduce, mapIndex, segment)).as("rerun").isFalse();
        }
      }
      var summary = (ReduceSummary) result.join().summary();
      assertThat(summary.consumed())
          .isEqualTo(
              outputs.stream()
                  .map(output -> output.summary().produced())
                  .reduce(ShuffleTotals.ZERO, ShuffleTotals::add));
    }

    assertThat(Files.readAllLines(worker.directory.resolve("attempt-" + mapCount)))
        .isEqualTo(
            expected.entrySet().stream()
                .map(entry -> entry.getKey() + "\t" + entry.getValue().format())
                .toList());
    assertThat(worker.memory.getReservedBytes()).isZero();
    assertThat(worker.listScratchFiles()).isEmpty();
  }
}
