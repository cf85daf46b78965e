import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.SumJob;

/** Computes the RowSummary of files whose key is their first field. No file may be split. */
public class SummarizeRows implements SumJob<Integer, SummarizeRows.Summary> {
  /** Each checksum is summed in two halves, because the engine's sums do not wrap around. */
  record Summary(
      long rowCount, long keyCount, long checksumHigh, long checksumLow, long orderHigh, long orderLow) {}

  private String previousKey = "";
  private long indexInKey;
  private long rowCount;
  private long keyCount;
  private long checksum;
  private long orderChecksum;

  @Override
  public void map(Line line, Emitter<Integer, Summary> output) {
    String row = line.toString();
    String key = row.substring(0, row.indexOf('\t') + 1);
    int order = line.getOffset() == 0 ? 1 : key.compareTo(previousKey);
    if (order < 0) {
      throw new IllegalStateException("key " + key + " follows " + previousKey);
    }
    previousKey = key;
    indexInKey = order > 0 ? 0 : indexInKey + 1;
    long rowHash = Hashing.komihash5_0().hashCharsToLong(row);
    rowCount++;
    keyCount += order > 0 ? 1 : 0;
    checksum += rowHash;
    orderChecksum += rowHash * indexInKey;
  }

  @Override
  public void finishMap(Emitter<Integer, Summary> output) {
    output.emit(0, new Summary(rowCount, keyCount, checksum >>> 32, checksum & 0xFFFFFFFFL, orderChecksum >>> 32, orderChecksum & 0xFFFFFFFFL));
  }
}
