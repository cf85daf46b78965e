package dev.millrace.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.transport.Frames;
import dev.millrace.protocol.transport.MessageSender;
import dev.millrace.worker.core.Failures;
import dev.millrace.worker.process.BoundedOutput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RunningAttemptTest {
  @Test
  void cancellationOfASyncKeepsTheReplacementReason() throws IOException {
    var input = new PipedInputStream();
    var output = new PipedOutputStream(input);
    var syncOutcome = new CompletableFuture<ExecutorReport.Builder>();
    try (MessageSender<ExecutorReport> reports = MessageSender.start(output, output)) {
      var member =
          new RunningAttempt(
              GroupMember.getDefaultInstance(),
              new ReportChannel(reports, 0),
              new BoundedOutput(100));
      member.start(true, AttemptPhase.REDUCING, false);
      member.startSync("tasks left 50 threads running", syncOutcome::join);

      member.cancel();

      ExecutorReport report =
          Frames.readFrame(
              new DataInputStream(input), ExecutorReport.parser(), Frames.MAX_FRAME_BYTES);
      assertThat(report.getFailure()).isEqualTo(Failures.CANCELLED);
      assertThat(report.getReplacementReason()).isEqualTo("tasks left 50 threads running");
    } finally {
      syncOutcome.complete(ExecutorReport.newBuilder());
    }
  }
}
