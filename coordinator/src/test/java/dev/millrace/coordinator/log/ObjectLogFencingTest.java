package dev.millrace.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.log.DrainChanged;
import dev.millrace.protocol.log.LeaderInfo;
import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.log.BatchId;
import dev.millrace.storage.log.LogStore;
import dev.millrace.storage.log.object.ObjectLogStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the real reader and writer of several coordinators, one storage step at a time in a seeded
 * order. {@code -Dfencing.seedCount=N} runs more seeds.
 */
class ObjectLogFencingTest {
  private static final int SEED_COUNT = Integer.getInteger("fencing.seedCount", 1_000);
  private static final int MAX_MUTANT_SEED_COUNT = 50_000;
  private static final int COORDINATOR_COUNT = 4;
  private static final int STEP_COUNT = 1_500;

  @Test
  void confirmedRecordsFormOneHistory() throws Exception {
    long recordCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new Simulation(seed, "");
      assertThat(simulation.findViolation()).as("seed %d", seed).isEmpty();
      recordCount += simulation.history.size();
    }
    assertThat(recordCount).isGreaterThan(10L * SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"publishFence", "isSuperseded", "followSeal", "requireGeneration"})
  void simulationDetectsTheRemovalOfEachSafeguard(String disabledMethod) throws Exception {
    int seed = 0;
    while (new Simulation(seed, disabledMethod).findViolation().isEmpty()) {
      assertThat(++seed).isLessThan(MAX_MUTANT_SEED_COUNT);
    }
  }

  /** Exactly one thread runs at a time: the one that has acquired its semaphore. */
  private static final class Simulation {
    private final Random random;
    private final LogStore store;
    private final List<Semaphore> turns = new ArrayList<>();
    private final int[] resumeSteps = new int[COORDINATOR_COUNT];

    /** The longest sequence that a leader has confirmed or a reader has returned. */
    private final List<ByteString> history = new ArrayList<>();

    private int runningIndex;
    private int stepCount;
    private @Nullable Throwable violation;

    Simulation(long seed, String disabledMethod) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      // A local path keeps concurrent calls on the caller's thread.
      LogStore real =
          new ObjectLogStore(
              new SimulatedObjectStore(random, this::switchNodes), StoragePath.parse("/log"));
      store = disabledMethod.isEmpty() ? real : disableMethod(real, disabledMethod);
    }

    Optional<Throwable> findViolation() throws InterruptedException {
      List<Thread> threads = new ArrayList<>();
      for (int index = 0; index < COORDINATOR_COUNT; index++) {
        var turn = new Semaphore(0);
        turns.add(turn);
        threads.add(Thread.ofVirtual().start(() -> runNode(turn)));
      }
      turns.getFirst().release();
      for (Thread thread : threads) {
        thread.join();
      }
      return Optional.ofNullable(violation);
    }

    private void runNode(Semaphore turn) {
      turn.acquireUninterruptibly();
      try {
        while (stepCount < STEP_COUNT) {
          try {
            runCoordinator();
          } catch (StorageUnavailableException
              | PathNotFoundException
              | LeadershipLostException _) {
            // The coordinator restarts.
          }
        }
      } catch (CancellationException _) {
        // The run has ended.
      } catch (StorageException | RuntimeException | AssertionError e) {
        violation = e;
        stepCount = STEP_COUNT;
      }
      turns.remove(turn);
      if (!turns.isEmpty()) {
        turns.getFirst().release();
      }
    }

    private void runCoordinator() throws StorageException, LeadershipLostException {
      LogWriter.createLogIfAbsent(store, random.nextLong());
      List<ByteString> state = new ArrayList<>();
      var reader = new LogReader(store, record -> state.add(record.toByteString()));
      Optional<LogWriter> writer = Optional.empty();
      while (writer.isEmpty()) {
        int minRecordCount = history.size();
        reader.readAvailable();
        assertThat(state.size()).as("replayed records").isGreaterThanOrEqualTo(minRecordCount);
        confirmState(state);
        if (random.nextBoolean()) {
          LeaderInfo leader = LeaderInfo.newBuilder().setNonce(random.nextLong()).build();
          writer = reader.tryTakeOver(leader, _ -> {});
        }
      }
      do {
        appendRecord(writer.get(), state);
        if (random.nextInt(3) == 0) {
          LogPosition prepared = writer.get().prepareGeneration(state);
          int snapshotSize = state.size();
          if (random.nextBoolean()) {
            appendRecord(writer.get(), state);
          }
          writer.get().switchGeneration(prepared, state.subList(snapshotSize, state.size()));
          writer.get().deleteObsoleteGenerations();
        }
      } while (random.nextInt(20) > 0);
    }

    private void appendRecord(LogWriter writer, List<ByteString> state)
        throws LeadershipLostException {
      ByteString record =
          LogRecord.newBuilder()
              .setDrainChanged(DrainChanged.newBuilder().setWorkerId("step " + stepCount))
              .build()
              .toByteString();
      writer.appendBatch(List.of(record));
      state.add(record);
      confirmState(state);
    }

    private void confirmState(List<ByteString> state) {
      int commonCount = Math.min(state.size(), history.size());
      if (!state.subList(0, commonCount).equals(history.subList(0, commonCount))) {
        throw new AssertionError("two histories diverge");
      }
      history.addAll(state.subList(commonCount, state.size()));
    }

    /** Sometimes lets another node run, and sometimes pauses this one across compactions. */
    private void switchNodes() {
      if (++stepCount < STEP_COUNT && random.nextInt(6) == 0) {
        Semaphore ownTurn = turns.get(runningIndex);
        resumeSteps[runningIndex] = stepCount + random.nextInt(random.nextBoolean() ? 10 : 300);
        for (int index = 0; index < COORDINATOR_COUNT; index++) {
          runningIndex = resumeSteps[index] < resumeSteps[runningIndex] ? index : runningIndex;
        }
        turns.get(runningIndex).release();
        ownTurn.acquireUninterruptibly();
      }
      if (stepCount >= STEP_COUNT) {
        throw new CancellationException();
      }
    }
  }

  private static LogStore disableMethod(LogStore store, String name) {
    return (LogStore)
        Proxy.newProxyInstance(
            LogStore.class.getClassLoader(),
            new Class<?>[] {LogStore.class},
            (_, method, arguments) -> {
              if (!method.getName().equals(name)) {
                try {
                  return method.invoke(store, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              }
              if (name.equals("publishFence")) {
                store.publishBatch((BatchId) arguments[0], (byte[]) arguments[1], false);
              }
              return name.equals("isSuperseded") ? Boolean.FALSE : null;
            });
  }
}
