package dev.millrace.bench.micro;

import dev.millrace.format.record.RecordBatch;
import dev.millrace.shuffle.merge.RunStore;
import dev.millrace.shuffle.merge.SegmentStore;
import dev.millrace.shuffle.segment.ShuffleFile;
import dev.millrace.shuffle.sort.RecordCollector;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** Times how one reducer receives and merges its share of a job's records. */
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH assigns parameters and calls the setup methods.
public class ReduceSideBenchmark extends EngineBenchmark {
  private static final int JOB_RECORD_COUNT = 36_480_000;

  /** How the job is divided into tasks. */
  public enum Layout {
    LARGE_SEGMENTS(64, 16),
    TINY_SEGMENTS(10_000, 1000);

    private final int mapCount;
    private final int partitionCount;

    Layout(int mapCount, int partitionCount) {
      this.mapCount = mapCount;
      this.partitionCount = partitionCount;
    }
  }

  /** The stage to time. */
  public enum Stage {
    RECEIVE,
    MERGE
  }

  @Param public Stage stage;
  @Param public RecordShape shape;
  @Param public Layout layout;

  @Param("false")
  public boolean crossesNetwork;

  private final List<byte[]> segments = new ArrayList<>();

  private BenchmarkSlot slot;
  private SegmentStore store;

  @Setup
  public void generateSegments() throws IOException {
    slot = new BenchmarkSlot(1, crossesNetwork);
    int recordCount = JOB_RECORD_COUNT / layout.mapCount / layout.partitionCount;
    for (int mapIndex = 0; mapIndex < layout.mapCount; mapIndex++) {
      List<RecordBatch> batches =
          shape.generateBatches(mapIndex, recordCount, 1, layout.partitionCount);
      try (RecordCollector collector = slot.collectRecords(batches, shape.getAggregates());
          var file = ShuffleFile.open(slot.writeOutput(collector.sortRecords(), mapIndex))) {
        ShuffleFile.SegmentRange range = file.locateSegment(0);
        ByteBuffer segment = ByteBuffer.allocate((int) range.length());
        file.getChannel().read(segment, range.offset());
        segments.add(segment.array());
      }
    }
  }

  @Setup(Level.Invocation)
  public void runEarlierStages() throws IOException {
    store = slot.createStore(segments.size());
    if (stage == Stage.MERGE) {
      receiveSegments();
    }
  }

  @Benchmark
  public long runStage() throws IOException {
    return switch (stage) {
      case RECEIVE -> receiveSegments();
      case MERGE -> {
        try (RunStore runs = store.takePartition(0)) {
          yield BenchmarkSlot.consumeRecords(runs.mergeAll());
        }
      }
    };
  }

  private long receiveSegments() throws IOException {
    for (int mapIndex = 0; mapIndex < segments.size(); mapIndex++) {
      byte[] segment = segments.get(mapIndex);
      store.acceptSegments(
          new int[] {mapIndex}, 0, new long[] {segment.length}, new ByteArrayInputStream(segment));
    }
    return store.getTotals(0).storedBytes();
  }

  @TearDown(Level.Invocation)
  public void closeStore() {
    store.close();
  }

  @TearDown
  public void closeSlot() throws IOException {
    slot.close();
  }
}
