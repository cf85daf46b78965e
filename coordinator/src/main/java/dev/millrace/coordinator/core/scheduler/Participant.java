package dev.millrace.coordinator.core.scheduler;

import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of one job on one worker. It exists once the worker has been sent DefineJob. */
final class Participant {
  final Job job;
  final Worker worker;

  /** The map attempts whose output reducers are told to fetch from this worker. */
  final Set<Attempt> outputs = new LinkedHashSet<>();

  /** The total length of {@link #outputs}. */
  long storedBytes;

  /** The worker that receives the next copies of {@link #outputs}; see {@link OutputCopier}. */
  @Nullable Participant mirror;

  /** The bytes that it has sent to {@link #mirror} since that became its mirror. */
  long mirroredBytes;

  final SequencedSet<Attempt> outputsToCopy = new LinkedHashSet<>();
  int outgoingCopyCount;

  /** The copies of other workers' outputs that this worker holds or is downloading. */
  final Set<Attempt> copies = new LinkedHashSet<>();

  final SourceDelay delay = new SourceDelay();

  /** This worker's index in the job's source list, or -1. */
  int sourceIndex = -1;

  // Its position in the tree of LocationList, and how much of the list it has been sent.
  int subscriberIndex;
  int sentSourceCount;
  int sentEntryCount;
  boolean sentFetchEagerly;
  int fetchingReducerCount;
  int finishedMapCount;
  int finishedReduceCount;

  /** The job's attempts that failed here since the last one that succeeded. */
  int consecutiveFailureCount;

  long backoffUntilMillis;
  boolean pathsNotShared;

  /** The kinds of slowness that this job has found in the worker. */
  final Set<Worker.Problem> findings = EnumSet.noneOf(Worker.Problem.class);

  /** One of its outputs was overdue at two mirrors in turn. */
  boolean slowTransfers;

  Participant(Job job, Worker worker) {
    this.job = job;
    this.worker = worker;
  }
}
