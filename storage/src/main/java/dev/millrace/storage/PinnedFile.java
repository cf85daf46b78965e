package dev.millrace.storage;

import java.io.InputStream;
import java.util.List;

/** An input file that matched its manifest entry when it was opened. It holds no resource. */
@FunctionalInterface
public interface PinnedFile {
  /**
   * Opens the concatenation of {@code ranges}, which must lie within the pinned length. Storage may
   * read ahead within the ranges, so the caller lists only bytes that it needs. The stream delivers
   * every byte or throws a {@link StorageException}.
   */
  InputStream openRanges(List<FileRange> ranges) throws StorageException;
}
