package dev.millrace.systemtests.fault;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Damages files in place, each at most once and at a seeded offset. */
public final class FileCorruptor {
  /** What happens at the offset. */
  public enum Damage {
    FLIP_BIT,
    TRUNCATE
  }

  private final Damage damage;
  private final Random random;
  private final Set<Path> corruptedFiles = new HashSet<>();

  public FileCorruptor(Damage damage, long seed) {
    this.damage = damage;
    random = new Random(seed);
  }

  public void corruptNewFiles(List<Path> files) throws IOException {
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
        long length = channel.size();
        if (length > 0 && corruptedFiles.add(file)) {
          corruptAtOffset(channel, random.nextLong(length));
        }
      } catch (NoSuchFileException _) {
        // The worker deleted the file after it was listed.
      }
    }
  }

  private void corruptAtOffset(FileChannel channel, long offset) throws IOException {
    switch (damage) {
      case TRUNCATE -> channel.truncate(offset);
      case FLIP_BIT -> {
        byte[] value = new byte[1];
        channel.read(ByteBuffer.wrap(value), offset);
        value[0] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        channel.write(ByteBuffer.wrap(value), offset);
      }
    }
  }
}
