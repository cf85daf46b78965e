package dev.millrace.systemtests.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;

/**
 * Seeded input. Keys are skewed in even-numbered files, and rarely repeat in the others. Each line
 * has {@link #LINE_BYTES} bytes: a key, the line's number, an amount and padding, separated by
 * tabs.
 */
public record SeededInput(long seed, int fileCount, int linesPerFile, boolean gzip) {
  public static final int LINE_BYTES = 100;
  private static final double SKEWED_KEY_COUNT = 20_000;

  long getLineCount() {
    return (long) fileCount * linesPerFile;
  }

  long getFileBytes() {
    return (long) linesPerFile * LINE_BYTES;
  }

  void writeFiles(SharedStorage storage, String directory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      String name = "%s/lines-%04d.tsv%s".formatted(directory, fileIndex, gzip ? ".gz" : "");
      try (OutputStream file = storage.createFile(name);
          Writer writer =
              new BufferedWriter(
                  new OutputStreamWriter(gzip ? new GZIPOutputStream(file) : file, UTF_8))) {
        for (int i = 0; i < linesPerFile; i++) {
          int key =
              fileIndex % 2 == 0
                  ? (int) Math.pow(SKEWED_KEY_COUNT, random.nextDouble())
                  : random.nextInt(linesPerFile);
          writer.write(generateLine(random, key, (long) fileIndex * linesPerFile + i));
        }
      }
    }
  }

  private static String generateLine(SplittableRandom random, int key, long lineNumber) {
    StringBuilder line = new StringBuilder("key");
    line.append(key).append('\t');
    line.append(lineNumber).append('\t').append(random.nextInt(-1_000, 1_000_000)).append('\t');
    while (line.length() < LINE_BYTES) {
      line.append(HexFormat.of().toHexDigits(random.nextLong()));
    }
    return line.substring(0, LINE_BYTES - 1) + "\n";
  }
}
