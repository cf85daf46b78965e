package dev.millrace.coordinator.simulation;

import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.simulation.MemoryFileSystem.Node;
import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.OverwriteMode;
import dev.millrace.protocol.message.VerifyMode;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.layout.StagingLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Checks one job's attempts, visible output and reports against the promises. */
final class JobChecker {
  /** The content of an output file: its task, and the data behind it. */
  record Part(long taskIndex, long data) {
    static final int LENGTH = 2 * Long.BYTES;

    byte[] encode() {
      return ByteBuffer.allocate(LENGTH).putLong(taskIndex).putLong(data).array();
    }

    static Part decode(byte[] content) {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      return new Part(buffer.getLong(), buffer.getLong());
    }
  }

  /** A job keeps its {@code stagingUri} until it is restarted. */
  record OutputTask(String stagingUri, int number) {}

  /** Output tasks of which storage has destroyed a file. */
  final BitSet damagedTasks = new BitSet();

  /** Set when the user cancels the job or occupies its output path. */
  boolean failureProvoked;

  /**
   * Set when a submission could not read the committed output, which an overwrite then replaces.
   */
  boolean wasOutputUnreadable;

  private final SimulatedJob job;
  private final Map<OutputTask, Integer> winnerEpochsByTask = new HashMap<>();

  // These hold attempt IDs without an epoch and a number; the second also without a task index.
  private final Set<AttemptId> finishedTasks = new HashSet<>();
  private final Set<AttemptId> verifiedStages = new HashSet<>();

  private final Set<String> damagedStagingUris = new HashSet<>();
  private boolean hasStartedAttempt;
  private final Set<JobKey> decidedKeys = new HashSet<>();
  private final Map<String, JobKey> keysByRequestId = new HashMap<>();
  private boolean isRerun;
  private boolean published;
  private long stampSum;
  private Node publishedDirectory;
  private final Set<Node> removedByUser = new HashSet<>();
  private JobState outcome;

  JobChecker(SimulatedJob job) {
    this.job = job;
  }

  /** Returns the terminal state that the client has seen, or null. */
  JobState getOutcome() {
    return outcome;
  }

  /** Starts the next run, if the job has one and {@code status} leaves it a committed output. */
  boolean tryStartRerun(JobStatus status) {
    if ((outcome != JobState.COMMITTED && status.rerun() != JobStatus.Rerun.REFUSED)
        || !job.tryStartRerun(publishedDirectory)) {
      return false;
    }
    isRerun = true;
    published = false;
    outcome = null;
    verifiedStages.clear();
    return true;
  }

  void onSubmissionDurable(JobSubmitted submission) {
    String requestId = submission.getRequest().getRequestId();
    Invariant.RETRIES_DO_NOT_RUN.check(
        keysByRequestId.putIfAbsent(requestId, submission.getJob()) == null,
        () -> "request " + requestId + " has started two runs");
  }

  /** A job may fail only once it has used up its restarts. */
  void onStageDamaged(String stagingUri) {
    damagedStagingUris.add(stagingUri);
    failureProvoked |= damagedStagingUris.size() > SimulatedJob.MAX_ATTEMPTS;
  }

  int getDamagedStagingCount() {
    return damagedStagingUris.size();
  }

  void onWinnerDurable(OutputTask task, int epoch) {
    Integer previous = winnerEpochsByTask.putIfAbsent(task, epoch);
    Invariant.S3_ONE_ATTEMPT_COUNTS.check(
        previous == null || mayRerun(task.number()),
        () -> job.id + " task " + task.number() + " has a second winner");
  }

  void onAttemptSucceeded(AttemptId attempt) {
    AttemptId.Builder task = attempt.toBuilder().clearEpoch().clearNumber();
    if (!finishedTasks.add(task.build())) {
      verifiedStages.add(task.clearTaskIndex().build());
    }
  }

  void onAttemptStarted(AttemptId attempt) {
    hasStartedAttempt = true;
    int index = job.getOutputTaskNumber(attempt);
    Invariant.P4_COMMITTED_TASKS_ARE_NOT_RERUN.check(
        !job.writesOutput(attempt)
            || mayRerun(index)
            || attempt.getEpoch()
                < winnerEpochsByTask.getOrDefault(job.getOutputTask(attempt), Integer.MAX_VALUE),
        () -> job.id + " task " + index + " was started again");
  }

  /** Returns what to run if power loss undoes the publication. */
  Runnable onOutputPublished(Node directory) {
    Map<String, Node> filesByPath = listFiles(directory);
    publishedDirectory = directory;
    Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
        !published && outcome == null,
        () -> job.id + " was published twice, or after it was reported " + outcome);
    Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
        filesByPath.size() == job.getOutputFileCount(),
        () -> job.id + " has the files " + filesByPath.keySet());
    boolean isOldOutputRemoved = isRerun && removedByUser.contains(job.oldOutput);
    Invariant.RERUNS_COMPARE_OUTPUTS.check(
        !isRerun
            || isOldOutputRemoved
            || (isOverwriting() && (wasOutputUnreadable || mayDifferFromOldOutput())),
        () -> job.id + " has replaced an equal output, or one that it may not overwrite");
    int expectedMode = job.getExpectedMode();
    // The user may have removed the old output while its permissions were being copied.
    int allowedBits = expectedMode | SimulatedJob.NEW_OUTPUT_MODE;
    Invariant.OUTPUT_KEEPS_PERMISSIONS.check(
        directory
            .streamTree()
            .allMatch(
                node ->
                    isOldOutputRemoved
                        ? (node.mode & ~allowedBits) == 0
                        : node.mode == expectedMode),
        () ->
            job.id
                + " has the modes "
                + directory.streamTree().map(node -> Integer.toOctalString(node.mode)).toList());
    Invariant.STAGES_ARE_VERIFIED.check(
        job.request.getVerify() == VerifyMode.VERIFY_OFF
            || verifiedStages.size() >= job.stagePrefixes.size() * (job.reducerCount == 0 ? 1 : 2),
        () -> job.id + " has verified only " + verifiedStages);
    published = true;
    stampSum = 0;
    Set<String> buildIds = new HashSet<>(SimulatedUpgrades.BUILD_IDS);
    for (int stageIndex = 0; stageIndex < job.stagePrefixes.size(); stageIndex++) {
      checkStageFiles(stageIndex, filesByPath, buildIds);
    }
    return () -> {
      published = false;
      Invariant.P3_REPORTS_ARE_FINAL.check(
          outcome == null, () -> "power loss removed the committed output of " + job.id);
    };
  }

  private boolean isOverwriting() {
    return job.request.getOverwrite() != OverwriteMode.OVERWRITE_NONE;
  }

  private boolean mayDifferFromOldOutput() {
    Part first = Part.decode(listFiles(job.oldOutput).values().iterator().next().content);
    return job.nondeterministic
        || first.data() != computeExpectedData(0, SimulatedUpgrades.BUILD_IDS.getFirst());
  }

  private long computeExpectedData(int partIndex, String buildId) {
    return job.reducerCount == 0
        ? job.computeExpectedDigest(partIndex, buildId)
        : IntStream.range(0, job.mapCount)
            .mapToLong(
                index ->
                    MapFingerprint.computeTerm(index, job.computeExpectedDigest(index, buildId)))
            .sum();
  }

  /** Retains in {@code buildIds} the builds whose sequential run gives the stage's files. */
  private void checkStageFiles(
      int stageIndex, Map<String, Node> filesByPath, Set<String> buildIds) {
    String stage = job.stagePrefixes.get(stageIndex);
    Set<Long> fingerprints = new HashSet<>();
    for (int index = 0; index < job.getPartCount(); index++) {
      String name = StagingLayout.formatPartName(index);
      Node file = filesByPath.get(stage + job.outputPrefixes.getFirst() + name);
      for (String prefix : job.outputPrefixes) {
        Node sibling = filesByPath.get(stage + prefix + name);
        Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
            file != null
                && sibling != null
                && Arrays.equals(file.content, sibling.content)
                && file.stamp == sibling.stamp,
            () -> job.id + "/" + prefix + name + " is missing or of another attempt");
      }
      Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
          file.content.length == Part.LENGTH, () -> job.id + "/" + name + " is missing or partial");
      Part part = Part.decode(file.content);
      int partIndex = index;
      buildIds.removeIf(buildId -> part.data() != computeExpectedData(partIndex, buildId));
      Invariant.P1_OUTPUT_EQUALS_SEQUENTIAL_RUN.check(
          part.taskIndex() == (long) stageIndex * job.getPartCount() + index
              && (job.nondeterministic || !buildIds.isEmpty()),
          () -> job.id + "/" + name + " holds " + part);
      fingerprints.add(part.data());
      stampSum += file.stamp;
    }
    Invariant.S1_MAP_VERSIONS_ARE_NOT_MIXED.check(
        job.reducerCount == 0 || fingerprints.size() == 1,
        () -> job.id + " mixes " + fingerprints.size() + " sets of map versions");
  }

  void onUserRemoved(Node node) {
    removedByUser.add(node);
  }

  /** Checks that the directory which the outcome promises is whole and where it belongs. */
  void checkOutputLocation(MemoryFileSystem files) {
    boolean committed = outcome == JobState.COMMITTED;
    Node expected = committed ? publishedDirectory : job.oldOutput;
    if (expected == null || removedByUser.contains(expected)) {
      return;
    }
    boolean isDisplaced =
        !committed
            && failureProvoked
            && files.findNode(SimulatedJob.OUTPUT_PARENT).children.entrySet().stream()
                .anyMatch(
                    entry ->
                        entry.getKey().startsWith("_replaced-")
                            && entry.getValue().equals(expected));
    int fileCount = committed || isRerun ? job.getOutputFileCount() : 1;
    Invariant.OUTPUT_IS_OLD_OR_NEW.check(
        (isDisplaced || expected.equals(files.findNode(job.getOutput())))
            && listFiles(expected).size() == fileCount,
        () ->
            job.id
                + " is "
                + outcome
                + ", but its "
                + (committed ? "new" : "old")
                + " output is not whole at its path");
  }

  private static Map<String, Node> listFiles(Node directory) {
    Map<String, Node> filesByPath = new TreeMap<>();
    directory.children.forEach(
        (name, node) -> {
          if (node.content != null) {
            filesByPath.put(name, node);
          } else {
            listFiles(node).forEach((path, file) -> filesByPath.put(name + "/" + path, file));
          }
        });
    return filesByPath;
  }

  void onCommitDecided(JobKey key) {
    decidedKeys.add(key);
  }

  /** Checks that a paused leader has nothing left to publish. {@code staging} may be null. */
  void onOutcomeDurable(JobKey key, Node staging) {
    if (!decidedKeys.contains(key) || staging == null) {
      return;
    }
    staging.children.keySet().stream()
        .filter(name -> name.startsWith("round-"))
        .max(Comparator.comparingInt(name -> Integer.parseInt(name.substring("round-".length()))))
        .map(
            name ->
                staging.children.get(name).children.firstEntry().getValue().children.get("output"))
        .ifPresent(
            output ->
                Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
                    output.children.isEmpty(),
                    () -> job.id + " ended while its output could still be published"));
  }

  void onOutcomeReported(JobStatus status, MemoryFileSystem files) {
    JobState state = status.summary().state();
    Invariant.P3_REPORTS_ARE_FINAL.check(
        outcome == null || outcome == state,
        () -> job.id + " was reported " + outcome + " and then " + state);
    outcome = state;
    Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
        state != JobState.UNKNOWN,
        () -> job.id + " has an unknown outcome: " + status.summary().failure());
    boolean isReattached = status.rerun() == JobStatus.Rerun.REATTACHED;
    Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
        published == (state == JobState.COMMITTED && !isReattached),
        () -> job.id + " was reported " + state + ", but published is " + published);
    checkOutputLocation(files);
    if (status.rerun() == JobStatus.Rerun.REFUSED) {
      Invariant.RERUNS_COMPARE_OUTPUTS.check(
          !isOverwriting() && (mayDifferFromOldOutput() || removedByUser.contains(job.oldOutput)),
          () -> job.id + " was refused: " + status.summary().failure());
      return;
    }
    if (isReattached) {
      Invariant.RERUNS_COMPARE_OUTPUTS.check(
          isRerun && (job.nondeterministic || !mayDifferFromOldOutput()),
          () -> job.id + " has reattached to a different output");
    }
    if (state == JobState.FAILED) {
      String failure = status.summary().failure();
      boolean isDetected =
          job.nondeterministic
              && job.request.getVerify() != VerifyMode.VERIFY_OFF
              && failure.contains("is nondeterministic");
      int failureCount = parseFailureCount(failure);
      boolean retriesExhausted =
          (job.alwaysFailing || job.nondeterministic)
              && failureCount >= SimulatedJob.MAX_ATTEMPTS
              && failureCount <= SimulatedJob.MAX_ATTEMPTS * job.simulation.workers.size();
      // The job was accepted while no worker was connected, and only small ones have registered.
      boolean isRefused =
          job.slotsPerTask > 1 && !hasStartedAttempt && failure.startsWith("No worker can hold");
      Invariant.P5_JOBS_FINISH.check(
          failureProvoked
              || (job.alwaysFailing && job.meetsLastingFaults)
              || isRefused
              || retriesExhausted
              || isDetected,
          () -> job.id + " failed: " + failure);
      return;
    }
    Map<String, Long> expected =
        Map.of(
            "tasks",
            (long) (job.mapCount + job.reducerCount) * job.stagePrefixes.size(),
            "stamps",
            // The counters are the rerun's, whose files were discarded.
            isReattached ? status.counters().get("stamps") : stampSum);
    Invariant.S3_ONE_ATTEMPT_COUNTS.check(
        status.counters().equals(expected),
        () -> job.id + " has the counters " + status.counters() + " instead of " + expected);
    if (job.skipsRecords) {
      Node saved = files.findNode(StoragePath.parse(status.badRecordsUri()));
      Invariant.P2_OUTPUT_IS_ALL_OR_NOTHING.check(
          saved != null && listFiles(saved).size() == job.mapCount * job.stagePrefixes.size(),
          () -> job.id + " did not save all skipped records");
    }
  }

  private boolean mayRerun(int taskIndex) {
    return (job.nondeterministic && job.reducerCount > 0) || damagedTasks.get(taskIndex);
  }

  private static int parseFailureCount(String failure) {
    Matcher count = Pattern.compile("failed (\\d+) times").matcher(failure);
    return count.find() ? Integer.parseInt(count.group(1)) : 0;
  }
}
