package dev.millrace.worker.disk;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.security.PrivateFiles;
import dev.millrace.protocol.transport.Frames;
import dev.millrace.shuffle.disk.LocalFiles;
import dev.millrace.shuffle.segment.ShuffleFile;
import dev.millrace.storage.file.LocalTrees;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The append-only file from which a restarted worker recovers a job's map outputs: the job's {@code
 * DefineJob}, then an {@code AttemptEnded} for each output. A record is a length, a CRC32C and a
 * message. Nothing is synced, because an output that is lost or damaged is only computed again.
 */
public final class InventoryFile {
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * A job and those of its map attempts whose output files are present. Each is a serialized {@code
   * AttemptEnded}, because the parsed ones may not fit the heap.
   */
  public record RecoveredJob(DefineJob definition, List<ByteString> mapAttempts) {}

  private InventoryFile() {}

  /** Creates the job's directory and inventory, unless they exist. */
  public static void createIfAbsent(JobPaths paths, DefineJob definition) throws IOException {
    PrivateFiles.createDirectories(paths.directory());
    if (!Files.exists(paths.getInventoryFile())) {
      Path temporaryFile = paths.directory().resolve("inventory.new");
      Files.write(temporaryFile, encodeRecord(definition.toByteString()));
      Files.move(temporaryFile, paths.getInventoryFile(), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  public static void appendAttempt(JobPaths paths, ByteString attemptEnded) throws IOException {
    Files.write(paths.getInventoryFile(), encodeRecord(attemptEnded), StandardOpenOption.APPEND);
  }

  /** Reads the inventory, and deletes its damaged tail and every file that it does not list. */
  static RecoveredJob recoverJob(JobPaths paths) throws IOException {
    List<ByteString> records = readRecords(paths.getInventoryFile());
    if (records.isEmpty()) {
      throw new IOException(paths.getInventoryFile() + " has no valid record");
    }
    try (FileChannel channel =
        FileChannel.open(paths.getInventoryFile(), StandardOpenOption.WRITE)) {
      channel.truncate(
          records.stream().mapToLong(record -> RECORD_HEADER_BYTES + (long) record.size()).sum());
    }

    Map<Path, ByteString> attemptsByFile = new LinkedHashMap<>();
    for (ByteString record : records.subList(1, records.size())) {
      AttemptEnded ended = AttemptEnded.parseFrom(record);
      Path file = paths.getMapOutputFile(ended.getAttempt());
      // Outputs of an earlier format come first, so the later ones need no read.
      if (file.toFile().length() == ShuffleFiles.describeFile(ended).getLength()
          && (!attemptsByFile.isEmpty() || hasCurrentFormat(file))) {
        attemptsByFile.put(file, record);
      }
    }
    for (Path entry : LocalTrees.listEntries(paths.directory())) {
      if (!attemptsByFile.containsKey(entry) && !entry.equals(paths.getInventoryFile())) {
        LocalFiles.deleteRecursively(entry);
      }
    }
    return new RecoveredJob(
        DefineJob.parseFrom(records.getFirst()), List.copyOf(attemptsByFile.values()));
  }

  private static boolean hasCurrentFormat(Path file) {
    try (ShuffleFile _ = ShuffleFile.open(file)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] encodeRecord(ByteString message) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_HEADER_BYTES + message.size());
    record.putInt(message.size()).putInt(computeChecksum(message.asReadOnlyByteBuffer()));
    message.copyTo(record);
    return record.array();
  }

  /** Reads {@code file} up to its first invalid record. */
  private static List<ByteString> readRecords(Path file) throws IOException {
    List<ByteString> records = new ArrayList<>();
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long remainingBytes = Files.size(file); remainingBytes >= RECORD_HEADER_BYTES; ) {
        int length = input.readInt();
        int checksum = input.readInt();
        remainingBytes -= RECORD_HEADER_BYTES + (long) length;
        if (length <= 0 || length > Frames.MAX_FRAME_BYTES || remainingBytes < 0) {
          break;
        }
        ByteString record = ByteString.copyFrom(input.readNBytes(length));
        if (computeChecksum(record.asReadOnlyByteBuffer()) != checksum) {
          break;
        }
        records.add(record);
      }
    }
    return records;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
