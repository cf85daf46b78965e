package dev.millrace.shuffle.client;

import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.WriteShuffleFile;
import dev.millrace.protocol.transport.Closeables;
import dev.millrace.shuffle.transport.Download;
import dev.millrace.shuffle.transport.ShuffleKeys;
import dev.millrace.shuffle.transport.ShuffleSockets;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One transfer of another worker's whole shuffle file. The bytes stay opaque: reducers verify each
 * segment, wherever they fetch it. One thread runs it, and any thread may cancel it.
 */
public final class OutputDownload implements Download {
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private final AtomicLong receivedBytes = new AtomicLong();
  private final WaitTimer waitTimer = new WaitTimer();

  public OutputDownload() {
    waitTimer.stopWaiting();
  }

  /** Writes the output that {@code command} names to {@code file}. */
  public void writeFile(WriteShuffleFile command, ShuffleKeys keys, Path file) throws IOException {
    ShuffleSource source = command.getSource();
    try (socket;
        OutputStream output = Files.newOutputStream(file)) {
      waitTimer.startWaiting();
      DataInputStream input =
          ShuffleSockets.openResponse(
              socket,
              source.getHost(),
              source.getPort(),
              keys.signRequest(buildRequest(command, keys)),
              TIMEOUT_MILLIS);
      waitTimer.stopWaiting();
      waitTimer.readAfterSourceWaits(input);
      long length = input.readLong();
      long expectedLength = command.getFile().getLength();
      if (length != expectedLength) {
        throw new ProtocolException(
            "the source offers " + length + " bytes instead of " + expectedLength);
      }
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long remaining = length; remaining > 0; remaining -= BUFFER_BYTES) {
        int count = (int) Math.min(remaining, BUFFER_BYTES);
        waitTimer.startWaiting();
        input.readFully(buffer, 0, count);
        waitTimer.stopWaiting();
        receivedBytes.addAndGet(count);
        output.write(buffer, 0, count);
      }
    }
  }

  /** Returns for how long it has waited for the source, and not for its own disk. */
  @Override
  public long getWaitNanos() {
    return waitTimer.getWaitNanos();
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes.get();
  }

  /** Makes {@link #writeFile} fail promptly. */
  @Override
  public void cancel() {
    Closeables.closeQuietly(socket);
  }

  private static FetchRequest buildRequest(WriteShuffleFile command, ShuffleKeys keys) {

    return FetchRequest.newBuilder()
        .setSourceWorkerId(command.getSource().getWorkerId())
        .setEncrypted(keys.isEncrypted())
        .setWholeFiles(true)
        .setPartitionCount(1)
        .addFiles(command.getFile())
        .build();
  }
}
