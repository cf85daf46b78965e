package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.log.CommittedOutput;
import dev.millrace.protocol.log.ConcurrentCommits;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.message.OverwriteMode;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outputs whose commit has been decided since the submission of each active overwrite, in the
 * order of the log. Unlike the history, it depends on no clock and evicts nothing that is still
 * needed.
 */
final class CommitChain {
  /** An element of a linked list, which is reachable only as long as an overwrite precedes it. */
  private static final class Node {
    final CommittedOutput output;
    final long index;
    volatile @Nullable Node next;

    Node(CommittedOutput output, long index) {
      this.output = output;
      this.index = index;
    }

    List<CommittedOutput> listLaterOutputs() {
      List<CommittedOutput> outputs = new ArrayList<>();
      for (Node node = next; node != null; node = node.next) {
        outputs.add(node.output);
      }
      return outputs;
    }
  }

  /** The last commit before each active overwrite. */
  private final Map<String, Node> startsByJobId = new TreeMap<>();

  private Node last = new Node(CommittedOutput.getDefaultInstance(), 0);

  void addSubmission(JobSubmitted submission) {
    if (submission.getRequest().getOverwrite() != OverwriteMode.OVERWRITE_NONE) {
      startsByJobId.put(submission.getRequest().getJobId(), last);
    }
  }

  /** The decision precedes the publication, so no output is visible before it is in the chain. */
  void addDecision(String jobId, String outputDigest) {
    appendOutput(CommittedOutput.newBuilder().setJobId(jobId).setDigest(outputDigest).build());
  }

  void removeJob(String jobId) {
    startsByJobId.remove(jobId);
  }

  /** Returns a view that any thread may read, and that also shows later commits. */
  Map<String, String> viewJobIdsByDigest(String overwritingJobId) {
    Node start = startsByJobId.get(overwritingJobId);
    if (start == null) {
      return Map.of();
    }
    return new AbstractMap<>() {
      @Override
      public Set<Entry<String, String>> entrySet() {
        Map<String, String> jobIdsByDigest = new TreeMap<>();
        start.listLaterOutputs().stream()
            .filter(output -> !output.getJobId().equals(overwritingJobId))
            .forEach(output -> jobIdsByDigest.put(output.getDigest(), output.getJobId()));
        return jobIdsByDigest.entrySet();
      }
    };
  }

  void writeSnapshot(Snapshot snapshot) {
    Node first =
        startsByJobId.values().stream()
            .min(Comparator.comparingLong(node -> node.index))
            .orElse(last);
    // Even an empty record is needed, because the snapshot repeats decisions in another order.
    if (!startsByJobId.isEmpty()) {
      var record = ConcurrentCommits.newBuilder().addAllOutputs(first.listLaterOutputs());
      startsByJobId.forEach(
          (jobId, start) -> record.putFirstIndexes(jobId, (int) (start.index - first.index)));
      snapshot.addRecord(LogRecord.newBuilder().setConcurrentCommits(record));
    }
  }

  void restoreSnapshot(ConcurrentCommits record) {
    List<Node> nodes = new ArrayList<>(List.of(last));
    for (CommittedOutput output : record.getOutputsList()) {
      appendOutput(output);
      nodes.add(last);
    }
    record
        .getFirstIndexesMap()
        .forEach((jobId, index) -> startsByJobId.put(jobId, nodes.get(index)));
  }

  private void appendOutput(CommittedOutput output) {
    var node = new Node(output, last.index + 1);
    last.next = node;
    last = node;
  }
}
