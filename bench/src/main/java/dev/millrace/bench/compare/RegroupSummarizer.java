package dev.millrace.bench.compare;

import dev.millrace.cli.generate.RowSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Computes the summary of events that are grouped by user, each user's in input order. */
final class RegroupSummarizer {
  /** Files are generated this many at a time, and users are divided into this many shards. */
  private static final int PARALLELISM = Runtime.getRuntime().availableProcessors();

  /** Generates tab-separated events. Called from several threads. */
  interface LineSource {
    void generateLines(int fileIndex, Consumer<String> consumer);
  }

  private RegroupSummarizer() {}

  /** Summarizes the files in {@code [startIndex, endIndex)}, whose paths sort by their indexes. */
  static RowSummary summarizeFiles(LineSource source, int startIndex, int endIndex) {
    List<Shard> shards = IntStream.range(0, PARALLELISM).mapToObj(Shard::new).toList();
    for (int batchStart = startIndex; batchStart < endIndex; batchStart += PARALLELISM) {
      List<long[]> files =
          IntStream.range(batchStart, Math.min(endIndex, batchStart + PARALLELISM))
              .parallel()
              .mapToObj(fileIndex -> hashFile(source, fileIndex))
              .toList();
      shards.parallelStream().forEach(shard -> files.forEach(shard::addFile));
    }
    return shards.stream().map(Shard::getSummary).reduce(RowSummary.EMPTY, RowSummary::add);
  }

  /** Returns two elements for each line: the hash of its user, and that of its output row. */
  private static long[] hashFile(LineSource source, int fileIndex) {
    LongStream.Builder hashes = LongStream.builder();
    source.generateLines(
        fileIndex,
        line -> {
          String user = line.split("\t", DataShape.USER_FIELD + 2)[DataShape.USER_FIELD];
          hashes.add(RowSummary.hashRow(user)).add(RowSummary.hashRow(user + "\t" + line));
        });
    return hashes.build().toArray();
  }

  private static final class Shard {
    private final int shardIndex;
    private final Map<Long, Integer> rowCountsByUserHash = new HashMap<>();
    private long rowCount;
    private long checksum;
    private long orderChecksum;

    Shard(int shardIndex) {
      this.shardIndex = shardIndex;
    }

    void addFile(long[] hashes) {
      for (int index = 0; index < hashes.length; index += 2) {
        if (Math.unsignedMultiplyHigh(hashes[index], PARALLELISM) == shardIndex) {
          int indexInKey = rowCountsByUserHash.merge(hashes[index], 1, Integer::sum) - 1;
          rowCount++;
          checksum += hashes[index + 1];
          orderChecksum += hashes[index + 1] * indexInKey;
        }
      }
    }

    RowSummary getSummary() {
      return new RowSummary(rowCount, rowCountsByUserHash.size(), checksum, orderChecksum);
    }
  }
}
