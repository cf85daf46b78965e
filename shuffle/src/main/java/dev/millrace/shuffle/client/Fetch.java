package dev.millrace.shuffle.client;

import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.SignedRequest;
import dev.millrace.protocol.transport.Closeables;
import dev.millrace.shuffle.segment.SegmentSink;
import dev.millrace.shuffle.transport.ShuffleKeys;
import dev.millrace.shuffle.transport.ShuffleLimits;
import dev.millrace.shuffle.transport.ShuffleSockets;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One request to one source. One thread runs it; any thread may observe or abort it. */
final class Fetch {
  private static final long MIN_OVERDUE_WAIT_MILLIS = 1_500;
  private static final long MIN_DOWNLOAD_BYTES_PER_MILLI = 2_000;

  private final ShuffleSource source;
  private final FetchRequest request;
  private final List<FileChoice> files;
  private final ObjLongConsumer<FileChoice> acceptanceListener;
  private final int bufferBytes;
  private final long maxSegmentBytes;
  private final long startNanos = System.nanoTime();
  private final WaitTimer waitTimer = new WaitTimer();
  private final AtomicInteger deliveredCount = new AtomicInteger();
  private volatile @Nullable ResponseStream response;
  private @Nullable Socket socket;
  private boolean aborted;
  private long latencyMillis;

  /** Creates a request that aborts itself after a part of {@code maxSegmentBytes} or more. */
  Fetch(
      ShuffleSource source,
      FetchRequest.Builder request,
      List<FileChoice> files,
      ObjLongConsumer<FileChoice> acceptanceListener,
      long meanSegmentBytes,
      long maxSegmentBytes) {
    this.maxSegmentBytes = maxSegmentBytes;
    this.source = source;
    this.files = files;
    this.acceptanceListener = acceptanceListener;
    int mapCount = 0;
    for (FileChoice choice : files) {
      request.addFiles(choice.describeFile());
      mapCount += choice.file.mapIndexes.length;
    }
    this.request = request.build();
    bufferBytes = Math.clamp(2L * mapCount * meanSegmentBytes, 2 << 10, 16 << 10);
  }

  /** Passes each requested segment to {@code sink}, and throws unless all of them have arrived. */
  void run(ConnectionPool pool, ShuffleKeys keys, SegmentSink sink) throws IOException {
    SignedRequest signed = keys.signRequest(request);
    Socket pooled = pool.takeConnection(source);
    if (pooled != null) {
      try {
        exchangeMessages(pooled, signed, pool, sink);
        return;
      } catch (IOException e) {
        if (getReceivedBytes() > 0) {
          throw e;
        }
        // The source may have closed the idle connection, so only a new one can show a fault.
      }
    }
    exchangeMessages(new Socket(Proxy.NO_PROXY), signed, pool, sink);
  }

  /** Makes {@link #run} fail promptly. */
  synchronized void abort() {
    aborted = true;
    if (socket != null) {
      Closeables.closeQuietly(socket);
    }
  }

  synchronized boolean isAborted() {
    return aborted;
  }

  boolean hasDeliveredFile() {
    return deliveredCount.get() > 0;
  }

  boolean hasUndeliveredFile() {
    return deliveredCount.get() < files.size();
  }

  /** Returns the time until the response started. Call after run. */
  long getLatencyMillis() {
    return latencyMillis;
  }

  long getReceivedBytes() {
    ResponseStream stream = response;
    return stream == null ? 0 : stream.getReceivedBytes();
  }

  /** Returns false while the reducer itself causes the delay, for example by spilling. */
  boolean isWaitingForSource() {
    return waitTimer.isWaiting();
  }

  /** Returns whether the source has waited for storage longer than its largest file explains. */
  boolean isSourceWaitOverdue() {
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(waitTimer.getSourceWaitNanos());
    return waitMillis > MIN_OVERDUE_WAIT_MILLIS
        && request.getFilesList().stream()
            .allMatch(file -> waitMillis > file.getLength() / MIN_DOWNLOAD_BYTES_PER_MILLI);
  }

  long getWaitNanos() {
    return waitTimer.getWaitNanos();
  }

  private void exchangeMessages(
      Socket connection, SignedRequest signed, ConnectionPool pool, SegmentSink sink)
      throws IOException {
    try {
      setSocket(connection);
      if (!connection.isConnected()) {
        ShuffleSockets.connectSocket(connection, source.getHost(), source.getPort(), 0);
      }
      ShuffleSockets.sendRequest(connection, signed);
      ResponseStream stream =
          new ResponseStream(connection.getInputStream(), bufferBytes, waitTimer);
      response = stream;
      readResponse(stream, sink);
      setSocket(null);
    } catch (IOException | RuntimeException e) {
      Closeables.closeQuietly(connection);
      throw e;
    }
    pool.returnConnection(source, connection);
  }

  private synchronized void setSocket(@Nullable Socket connection) throws IOException {
    if (aborted) {
      throw new SocketException("the request was aborted");
    }
    socket = connection;
  }

  private void readResponse(ResponseStream stream, SegmentSink sink) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    ShuffleSockets.readHeader(input);
    latencyMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    BitSet answeredPositions = new BitSet(files.size());
    int unreadableCount = 0;
    for (int answeredCount = 1; answeredCount <= files.size(); answeredCount++) {
      FileChoice choice = files.get(readPosition(input, answeredPositions));
      long length = input.readLong();
      if (length == ShuffleLimits.UNREADABLE_OUTPUT_LENGTH) {
        unreadableCount++;
      } else if (length != ShuffleLimits.MISSING_OUTPUT_LENGTH) {
        long[] lengths = new long[request.getPartitionCount()];
        lengths[0] = length;
        for (int index = 1; index < lengths.length; index++) {
          lengths[index] = input.readLong();
          length += lengths[index];
        }
        // The sink refuses the file if a hedged request has delivered one of its maps first.
        boolean isAccepted =
            sink.acceptSegments(
                choice.file.mapIndexes, request.getFirstPartition(), lengths, stream);
        deliveredCount.incrementAndGet();
        if (isAccepted) {
          acceptanceListener.accept(choice, length);
        }
      }
      if (length >= maxSegmentBytes && answeredCount < files.size()) {
        abort();
        throw new SocketException("the remaining segments will be fetched in parallel");
      }
    }
    if (unreadableCount > 0) {
      throw new IOException("the source cannot read " + unreadableCount + " of its map outputs");
    }
    if (hasUndeliveredFile()) {
      throw new MissingOutputException(files.size() - deliveredCount.get());
    }
  }

  /** Reads the position of the next part, which no earlier part may have. */
  private int readPosition(DataInputStream input, BitSet answeredPositions) throws IOException {
    int position = waitTimer.readAfterSourceWaits(input);
    if (position < 0 || position >= files.size() || answeredPositions.get(position)) {
      throw new ProtocolException("a part has the invalid or repeated position " + position);
    }
    answeredPositions.set(position);
    return position;
  }
}
