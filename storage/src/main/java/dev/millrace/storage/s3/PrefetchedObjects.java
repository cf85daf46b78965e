package dev.millrace.storage.s3;

import dev.millrace.storage.FileRange;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.PinnedFile;
import dev.millrace.storage.replica.ReplicaReader;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;

/** Small objects that one request reads in the background, for any later ranges. Thread-safe. */
final class PrefetchedObjects {
  private static final int MAX_OBJECT_BYTES = 8 << 20;
  private static final int MAX_TOTAL_BYTES = ReplicaReader.getDefaultWindowBytes() / 4 * 3;

  private record Entry(Future<byte[]> content, int holderCount) {}

  private final Map<InputFile, Entry> entries = new HashMap<>();
  private long totalBytes;

  /** Returns the action that releases {@code file}. Ignores a file that does not fit. */
  synchronized Runnable addFile(InputFile file, PinnedFile source) {
    Entry entry = entries.get(file);
    if (entry == null) {
      if (file.length() > MAX_OBJECT_BYTES || totalBytes + file.length() > MAX_TOTAL_BYTES) {
        return () -> {};
      }
      totalBytes += file.length();
      Future<byte[]> content =
          S3Requests.THREADS.submit(
              () -> {
                var bytes = new byte[(int) file.length()];
                try (InputStream input =
                    source.openRanges(List.of(new FileRange(0, bytes.length)))) {
                  input.readNBytes(bytes, 0, bytes.length);
                }
                return bytes;
              });
      entry = new Entry(content, 0);
    }
    entries.put(file, new Entry(entry.content(), entry.holderCount() + 1));
    return () -> releaseFile(file);
  }

  synchronized Optional<PinnedFile> findFile(InputFile file) {
    Entry entry = entries.get(file);
    if (entry == null) {
      return Optional.empty();
    }
    return Optional.of(
        ranges -> {
          byte[] bytes = S3Requests.awaitResult(file.path(), entry.content());
          List<InputStream> streams = new ArrayList<>();
          for (FileRange range : ranges) {
            Objects.checkFromIndexSize(range.offset(), range.length(), bytes.length);
            streams.add(
                new ByteArrayInputStream(bytes, (int) range.offset(), (int) range.length()));
          }
          return new SequenceInputStream(Collections.enumeration(streams));
        });
  }

  private synchronized void releaseFile(InputFile file) {
    Entry entry = entries.remove(file);
    if (entry != null && entry.holderCount() > 1) {
      entries.put(file, new Entry(entry.content(), entry.holderCount() - 1));
    } else if (entry != null) {
      totalBytes -= file.length();
    }
  }
}
