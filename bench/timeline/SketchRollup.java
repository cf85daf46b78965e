import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Checks a large billing rollup without Millrace. It prints the sum, modulo 2^64, of each key's
 * hash times a weighted sum of its totals. The sums of the shares of an input add up to that of its
 * rollup, so each machine can read one share.
 *
 * <p>Usage: SketchRollup input|output DIRECTORY_URI SHARE_INDEX SHARE_COUNT
 */
public class SketchRollup {
  private static final long IMPRESSION_WEIGHT = 0x9E3779B97F4A7C15L;
  private static final long CLICK_WEIGHT = 0xC2B2AE3D27D4EB4FL;

  public static void main(String[] arguments) throws Exception {
    var directory = new Path(arguments[1]);
    FileSystem storage = directory.getFileSystem(new Configuration());
    FileStatus[] files = storage.listStatus(directory, path -> !path.getName().matches("[_.].*"));
    Arrays.sort(files);
    int shareIndex = Integer.parseInt(arguments[2]);
    int shareCount = Integer.parseInt(arguments[3]);
    boolean isInput = arguments[0].equals("input");
    System.out.println(
        IntStream.iterate(shareIndex, index -> index < files.length, index -> index + shareCount)
            .boxed()
            .toList()
            .parallelStream()
            .mapToLong(index -> sumFile(storage, files[index].getPath(), isInput))
            .sum());
  }

  private static long sumFile(FileSystem storage, Path file, boolean isInput) {
    long sum = 0;
    Set<String> keys = new HashSet<>();
    try (var lines =
        new BufferedReader(
            new InputStreamReader(storage.open(file), StandardCharsets.UTF_8), 1 << 20)) {
      for (String line; (line = lines.readLine()) != null; ) {
        String[] fields = line.split("\t");
        if (isInput) {
          long weight = fields[2].equals("click") ? CLICK_WEIGHT : IMPRESSION_WEIGHT;
          sum += hashKey(fields[3], fields[1]) * (weight + Long.parseLong(fields[9]));
        } else if (keys.add(fields[0] + fields[1])) {
          sum +=
              hashKey(fields[0], fields[1])
                  * (IMPRESSION_WEIGHT * Long.parseLong(fields[2])
                      + CLICK_WEIGHT * Long.parseLong(fields[3])
                      + Long.parseLong(fields[4]));
        } else {
          throw new IllegalStateException(file + " repeats the key of the row " + line);
        }
      }
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
    return sum;
  }

  /** Hashes a campaign and the date and hour of an ISO timestamp. The result is odd. */
  private static long hashKey(String campaign, String timestamp) {
    long hash = (long) campaign.hashCode() << 32 ^ timestamp.substring(0, 13).hashCode();
    hash *= IMPRESSION_WEIGHT;
    return (hash ^ hash >>> 29) * CLICK_WEIGHT | 1;
  }
}
