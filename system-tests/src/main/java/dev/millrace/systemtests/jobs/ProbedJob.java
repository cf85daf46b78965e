package dev.millrace.systemtests.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.Job;
import dev.millrace.api.JobContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * A job that reports the start and the end of each task to the probe server named by the parameter
 * {@code probe}, and waits until the server lets it continue.
 */
public abstract class ProbedJob<K, V> implements Job<K, V> {
  /** Incremented for each input line. */
  public static final String LINE_COUNTER = "lines";

  /** Incremented for each value that reaches the reduce function. */
  public static final String VALUE_COUNTER = "values";

  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private String probeAddress = "";
  private String jobId = "";
  private JobContext.Phase phase = JobContext.Phase.MAP;
  private int taskIndex;

  @Override
  public void setUp(JobContext context) {
    probeAddress = context.getParameter("probe", "");
    jobId = context.getParameter("job", "");
    phase = context.getPhase();
    taskIndex = context.getTaskIndex();
    reportPoint("START");
  }

  @Override
  public void tearDown() {
    reportPoint("END");
  }

  int getTaskIndex() {
    return taskIndex;
  }

  /** Returns a name such as {@code map-3-e2-a0}: executors name the thread after its attempt. */
  static String getAttemptName() {
    return Thread.currentThread().getName();
  }

  private void reportPoint(String edge) {
    if (probeAddress.isEmpty() || phase == JobContext.Phase.COMBINE) {
      return;
    }
    int colonIndex = probeAddress.lastIndexOf(':');
    InetSocketAddress address =
        new InetSocketAddress(
            probeAddress.substring(0, colonIndex),
            Integer.parseInt(probeAddress.substring(colonIndex + 1)));
    String report =
        "%s %s_%s %d %s %d\n"
            .formatted(
                jobId, phase, edge, taskIndex, getAttemptName(), ProcessHandle.current().pid());
    try (SocketChannel channel = SocketChannel.open()) {
      channel.socket().connect(address, CONNECT_TIMEOUT_MILLIS);
      channel.write(UTF_8.encode(report));
      channel.read(ByteBuffer.allocate(1));
    } catch (IOException _) {
      // The attempt was cancelled or its machine is partitioned. Neither is the job's failure.
    }
  }
}
