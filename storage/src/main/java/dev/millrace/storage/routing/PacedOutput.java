package dev.millrace.storage.routing;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits the rate of one file's writes, to leave the DataNodes' disks headroom for the log. It is off
 * unless the executors' system property {@code millrace.write-bytes-per-second} is set;
 * journal/log-under-saturation.md has the measurements.
 */
final class PacedOutput extends StorageOutput {
  private static final long BYTES_PER_SECOND = Long.getLong("millrace.write-bytes-per-second", 0);

  private final StorageOutput output;
  private long nextWriteNanos = System.nanoTime();

  private PacedOutput(StorageOutput output) {
    this.output = output;
  }

  static StorageOutput wrapOutput(StorageOutput output) {
    return BYTES_PER_SECOND > 0 ? new PacedOutput(output) : output;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws StorageException {
    long delayNanos = nextWriteNanos - System.nanoTime();
    LockSupport.parkNanos(delayNanos);
    nextWriteNanos += Math.max(0, -delayNanos) + length * 1_000_000_000L / BYTES_PER_SECOND;
    output.write(bytes, offset, length);
  }

  @Override
  public void finish() throws StorageException {
    output.finish();
  }

  @Override
  public void close() {
    output.close();
  }
}
