package dev.millrace.worker.executor;

import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.transport.MessageSender;

/** Sends the reports of one task thread. Thread-safe. */
record ReportChannel(MessageSender<ExecutorReport> sender, int threadIndex) {
  void send(ExecutorReport.Builder report) {
    sender.send(report.setThreadIndex(threadIndex).build());
  }

  /** Returns only once the socket has {@code report}. */
  void sendAndWait(ExecutorReport.Builder report) {
    sender.sendAndWait(report.setThreadIndex(threadIndex).build());
  }
}
