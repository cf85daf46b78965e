package dev.millrace.worker.core;

import dev.millrace.protocol.message.WorkerMessage;

/** The sending side of a connection to a coordinator. No method blocks. */
public interface Connection {
  void send(WorkerMessage message);

  /** Sends a message that does not count against the limit of the send queue. */
  void sendBulk(WorkerMessage message);

  void close();
}
