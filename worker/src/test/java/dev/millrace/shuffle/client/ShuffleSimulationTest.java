package dev.millrace.shuffle.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationEntry;
import dev.millrace.protocol.message.ShuffleFileInfo;
import dev.millrace.shuffle.client.SimulatedReducer.Situation;
import dev.millrace.worker.Fixtures;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Runs the reducers' fetch plans in seeded interleavings, with merged files, replicas on peers and
 * in storage, lost and silent workers, reruns and cut connections. Each reducer must end, and count
 * each map once. The property {@code shuffle.seedCount} makes it run longer.
 */
final class ShuffleSimulationTest {
  @Test
  void eachReducerConsumesEachMapOnce() {
    Set<Situation> situations = EnumSet.noneOf(Situation.class);
    for (int seed = 0; seed < Integer.getInteger("shuffle.seedCount", 1000); seed++) {
      try {
        new Simulation(new Random(seed * 0x9E3779B97F4A7C15L), situations).runJob();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(situations).containsExactly(Situation.values());
  }

  private static final class SimulatedFile {
    final ShuffleFileInfo.Builder info = ShuffleFileInfo.newBuilder();
    final Set<Integer> sourceIndexes = new LinkedHashSet<>();

    boolean hasLocation() {
      return !sourceIndexes.isEmpty() || info.getStorageId() != 0;
    }

    boolean hasMap(int mapIndex) {
      return info.getTaskIndex() == mapIndex || info.getMergedMapsList().contains(mapIndex);
    }
  }

  private static final class Simulation implements SimulatedReducer.Sources {
    private static final int MAX_STEP_COUNT = 200_000;

    private final Random random;
    private final Random silenceRandom;
    private final Set<Situation> situations;
    private final int mapCount;
    private final List<Integer> liveSources = new ArrayList<>();
    private final Set<Integer> silentSources = new HashSet<>();
    private final List<SimulatedReducer> reducers = new ArrayList<>();

    /** By their numbers. */
    private final List<SimulatedFile> files = new ArrayList<>();

    private final List<LocationDelta> deltas = new ArrayList<>();
    private int sourceCount;
    private int entryCount;

    Simulation(Random random, Set<Situation> situations) {
      this.random = random;
      this.situations = situations;
      mapCount = random.nextInt(2, 40);
      silenceRandom = new Random(mapCount);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        startSource();
      }
    }

    @Override
    public boolean isSilent(int sourceIndex) {
      return silentSources.contains(sourceIndex);
    }

    @Override
    public boolean isAlive(int sourceIndex) {
      return liveSources.contains(sourceIndex);
    }

    @Override
    public boolean canServe(int sourceIndex, ShuffleFileInfo requested) {
      SimulatedFile file = files.get(requested.getNumber());
      assertThat(requested.getMergedMapsList()).isEqualTo(file.info.getMergedMapsList());
      return requested.getStorageId() == 0
          ? file.sourceIndexes.contains(sourceIndex)
          : file.info.getStorageId() == requested.getStorageId();
    }

    void runJob() {
      int faultStepCount = random.nextInt(2000);
      int stepsPerFault = random.nextInt(5, 200);
      int stepsPerReducer = random.nextInt(10, 500);
      for (int step = 0; step < faultStepCount || !isFinished(); step++) {
        assertThat(step).as("steps until each reducer has each map").isLessThan(MAX_STEP_COUNT);
        boolean mayFail = step < faultStepCount;
        if (mayFail && random.nextInt(stepsPerFault) == 0) {
          injectFault();
        }
        if (reducers.size() < 5 && random.nextInt(stepsPerReducer) == 0) {
          reducers.add(new SimulatedReducer(mapCount, this, situations, random));
        }
        int mapIndex = random.nextInt(mapCount);
        if (files.stream().noneMatch(file -> file.hasMap(mapIndex) && file.hasLocation())) {
          runMap(mapIndex);
        } else if (mayFail && random.nextInt(10) == 0) {
          mergeOrReplicate(pickElement(files));
        }
        if (!reducers.isEmpty()) {
          advanceReducer(pickElement(reducers), mayFail);
        }
      }
    }

    private boolean isFinished() {
      return reducers.size() == 5 && reducers.stream().allMatch(SimulatedReducer::hasAllMaps);
    }

    private void advanceReducer(SimulatedReducer reducer, boolean mayFail) {
      switch (random.nextInt(6)) {
        case 0 -> reducer.applyDeltas(deltas, mayFail && random.nextInt(50) == 0);
        case 1 -> reducer.startRequest();
        default -> reducer.advanceRequest(mayFail);
      }
    }

    private void mergeOrReplicate(SimulatedFile file) {
      if (file.sourceIndexes.isEmpty()) {
        return;
      }
      switch (random.nextInt(4)) {
        case 0 -> mergeOutputs(file.sourceIndexes.iterator().next());
        case 1 -> file.sourceIndexes.add(pickElement(liveSources));
        default -> file.info.setStorageId(file.info.getMergedMapsCount() == 0 ? 0 : entryCount);
      }
      appendFile(file);
    }

    /** Like the coordinator, it puts no map into two merged files. */
    private void mergeOutputs(int sourceIndex) {
      List<Integer> mapIndexes =
          files.stream()
              .filter(file -> file.sourceIndexes.contains(sourceIndex))
              .map(file -> file.info.getTaskIndex())
              .filter(
                  mapIndex ->
                      files.stream()
                          .noneMatch(
                              file ->
                                  file.hasLocation()
                                      && file.info.getMergedMapsList().contains(mapIndex)))
              .distinct()
              .limit(random.nextInt(2, 8))
              .toList();
      if (mapIndexes.size() > 1) {
        addFile(
            sourceIndex,
            ShuffleFileInfo.newBuilder()
                .setTaskIndex(mapIndexes.getFirst())
                .addAllMergedMaps(mapIndexes));
      }
    }

    private void injectFault() {
      if (silenceRandom.nextBoolean()) { // The coordinator's view, which may be wrong.
        appendEntry(
            LocationEntry.newBuilder()
                .addSourceIndexes(liveSources.get(silenceRandom.nextInt(liveSources.size())))
                .setIsSilent(silenceRandom.nextBoolean()));
      }
      switch (files.isEmpty() ? 0 : random.nextInt(8)) {
        case 0, 1 -> replaceSource(pickElement(liveSources));
        case 2, 3 -> runMap(random.nextInt(mapCount)); // For a slow source.
        default -> {
          SimulatedFile file = pickElement(files);
          if (random.nextBoolean()) {
            file.info.clearStorageId();
          } else {
            file.sourceIndexes.clear();
          }
          appendFile(file);
        }
      }
    }

    private void startSource() {
      deltas.add(
          createDelta()
              .addSources(Fixtures.createSource("worker" + sourceCount, sourceCount))
              .build());
      liveSources.add(sourceCount++);
    }

    private void replaceSource(int sourceIndex) {
      liveSources.removeIf(index -> index == sourceIndex);
      if (random.nextBoolean()) {
        silentSources.add(sourceIndex);
      }
      files.forEach(file -> file.sourceIndexes.remove(sourceIndex));
      appendEntry(LocationEntry.newBuilder().addSourceIndexes(sourceIndex));
      startSource();
    }

    private void runMap(int mapIndex) {
      addFile(pickElement(liveSources), ShuffleFileInfo.newBuilder().setTaskIndex(mapIndex));
    }

    private void addFile(int sourceIndex, ShuffleFileInfo.Builder info) {
      var file = new SimulatedFile();
      file.info.mergeFrom(info.setNumber(files.size()).setLength(1L << random.nextInt(30)).build());
      file.sourceIndexes.add(sourceIndex);
      files.add(file);
      appendFile(file);
    }

    private void appendFile(SimulatedFile file) {
      appendEntry(
          LocationEntry.newBuilder().setFile(file.info).addAllSourceIndexes(file.sourceIndexes));
    }

    private void appendEntry(LocationEntry.Builder entry) {
      deltas.add(createDelta().addEntries(entry).build());
      entryCount++;
    }

    private LocationDelta.Builder createDelta() {
      return LocationDelta.newBuilder()
          .setFirstSourceIndex(sourceCount)
          .setFirstEntryIndex(entryCount);
    }

    private <T> T pickElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
