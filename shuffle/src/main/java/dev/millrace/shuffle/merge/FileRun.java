package dev.millrace.shuffle.merge;

import dev.millrace.shuffle.scratch.ScratchSpace;
import dev.millrace.shuffle.segment.BlockReader;
import dev.millrace.shuffle.segment.SegmentCodec;
import dev.millrace.shuffle.segment.SegmentIdentity;
import dev.millrace.shuffle.segment.SegmentSummary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A scratch file that holds one segment. It has a descriptor only while it is being merged. */
final class FileRun implements SortedRun {
  private final ScratchSpace scratch;
  private final Path path;
  private final SegmentIdentity identity;
  private final SegmentSummary summary;
  private @Nullable InputStream input;

  FileRun(ScratchSpace scratch, Path path, SegmentIdentity identity, SegmentSummary summary) {
    this.scratch = scratch;
    this.path = path;
    this.identity = identity;
    this.summary = summary;
  }

  @Override
  public SegmentIdentity identity() {
    return identity;
  }

  @Override
  public SegmentSummary summary() {
    return summary;
  }

  @Override
  public BlockReader openReader(SegmentCodec codec) throws IOException {
    input = scratch.openSpill(path);
    return new BlockReader(codec, identity, input, summary.length());
  }

  @Override
  public long getCursorBytes() {
    return summary.getStreamingBytes();
  }

  long getLength() {
    return summary.length();
  }

  void deleteFile() {
    try (InputStream _ = input) {
      scratch.deleteFile(path, summary.length());
    } catch (IOException _) {
      // Closing a file that was only read loses nothing.
    }
  }
}
