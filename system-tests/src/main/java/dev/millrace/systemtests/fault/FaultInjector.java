package dev.millrace.systemtests.fault;

import static dev.millrace.systemtests.cluster.Link.Direction.TO_CLIENT;
import static dev.millrace.systemtests.cluster.Link.Direction.TO_SERVER;

import dev.millrace.coordinator.core.view.ClusterMetrics;
import dev.millrace.systemtests.cluster.Link;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.cluster.WorkerNode.DiskState;
import dev.millrace.systemtests.fault.FileCorruptor.Damage;
import dev.millrace.systemtests.history.HistoryEvent.FaultHealed;
import dev.millrace.systemtests.history.HistoryEvent.FaultInjected;
import dev.millrace.systemtests.support.Polling;
import dev.millrace.systemtests.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Injects a fault while a job is in a chosen phase, and records it in the history. */
public final class FaultInjector {
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PHASE_POLL_INTERVAL = Duration.ofMillis(3);
  private static final long SLOW_LINK_BYTES_PER_SECOND = 20_000;
  private static final double RESET_PROBABILITY = 0.1;
  private static final double CORRUPTION_PROBABILITY = 0.2;

  private final TestCluster cluster;
  private final Workload workload;
  private final Random random;

  public FaultInjector(TestCluster cluster, Workload workload, long seed) {
    this.cluster = cluster;
    this.workload = workload;
    random = new Random(seed);
  }

  /** Injects the fault, or throws if no job reaches {@code phase} before the timeout. */
  public ActiveFault injectFault(FaultKind kind, Phase phase) throws IOException {
    return tryInject(kind, phase, Polling.TIMEOUT)
        .orElseThrow(() -> new IllegalStateException("No job reached the phase " + phase));
  }

  /** Injects nothing if there is no leader, or if no job reaches {@code phase} in time. */
  public Optional<ActiveFault> tryInject(FaultKind kind, Phase phase, Duration timeout)
      throws IOException {
    ClusterMetrics metrics =
        Polling.tryWaitFor(timeout, LEADER_POLL_INTERVAL, cluster.getClient()::findMetrics)
            .orElse(null);
    if (metrics == null) {
      return Optional.empty();
    }
    if (kind == FaultKind.OLD_DISK) {
      saveDiskSnapshots(timeout);
    }
    PhaseTrigger trigger = createTrigger(phase);
    try {
      PhaseTrigger.Hit hit = awaitHit(trigger, timeout).orElse(null);
      if (hit == null) {
        return Optional.empty();
      }
      ActiveFault fault = beginFault(kind, hit.worker(), metrics);
      workload
          .getHistory()
          .append(new FaultInjected(kind.name(), fault.target(), phase.name(), hit.evidence()));
      return Optional.of(
          new ActiveFault(fault.target(), fault.effect(), () -> endFault(kind, fault)));
    } finally {
      trigger.release().run();
    }
  }

  private void endFault(FaultKind kind, ActiveFault fault) throws IOException {
    boolean effectObserved = fault.hasTakenEffect();
    fault.heal();
    workload.getHistory().append(new FaultHealed(kind.name(), fault.target(), effectObserved));
  }

  private PhaseTrigger createTrigger(Phase phase) {
    List<WorkerNode> workers = cluster.getWorkers();
    return PhaseTrigger.create(
        phase, cluster, workload, workers.get(random.nextInt(workers.size())));
  }

  private static Optional<PhaseTrigger.Hit> awaitHit(PhaseTrigger trigger, Duration timeout) {
    return Polling.tryWaitFor(timeout, PHASE_POLL_INTERVAL, trigger.detector());
  }

  /** Copies the disks at a time when they hold map output. */
  private void saveDiskSnapshots(Duration timeout) throws IOException {
    PhaseTrigger trigger = createTrigger(Phase.MAP);
    try {
      if (awaitHit(trigger, timeout).isPresent()) {
        for (WorkerNode worker : cluster.getWorkers()) {
          worker.saveDiskSnapshot();
        }
      }
    } finally {
      trigger.release().run();
    }
  }

  private ActiveFault beginFault(FaultKind kind, WorkerNode worker, ClusterMetrics before)
      throws IOException {
    WorkerFaults faults = new WorkerFaults(worker, cluster.getClient(), before);
    List<Link> shuffleLink = List.of(worker.getShuffleLink());
    NodeProcess leader = cluster.getCoordinators().get(cluster.getClient().getLastLeaderIndex());
    BooleanSupplier hasNewLeader =
        () ->
            cluster
                .getClient()
                .findMetrics()
                .filter(metrics -> metrics.epoch() > before.epoch())
                .isPresent();
    return switch (kind) {
      case KILL_WORKER -> faults.killWorker(DiskState.INTACT);
      case OLD_DISK -> faults.killWorker(DiskState.OLD);
      case EMPTY_DISK -> faults.killWorker(DiskState.EMPTY);
      case PAUSE_WORKER -> faults.pauseWorker();
      case KILL_EXECUTORS -> faults.killExecutors();
      case FULL_PARTITION -> faults.partitionLinks(worker.listLinks(), TO_SERVER, TO_CLIENT);
      case OUTBOUND_PARTITION -> faults.partitionLinks(worker.getControlLinks(), TO_SERVER);
      case INBOUND_PARTITION -> faults.partitionLinks(worker.getControlLinks(), TO_CLIENT);
      case SHUFFLE_PARTITION ->
          faults.impairLinks(shuffleLink, link -> link.blockDirection(TO_CLIENT));
      case SLOW_LINK ->
          faults.impairLinks(
              shuffleLink, link -> link.setBytesPerSecond(SLOW_LINK_BYTES_PER_SECOND));
      case FLAKY_LINK ->
          faults.impairLinks(
              worker.listLinks(), link -> link.setResetProbability(RESET_PROBABILITY));
      case CORRUPT_LINK ->
          faults.impairLinks(
              shuffleLink, link -> link.setCorruptionProbability(CORRUPTION_PROBABILITY));
      case SLOW_DISK -> faults.throttleDisk();
      case FULL_DISK -> faults.fillDisk();
      case FLIP_MAP_OUTPUT ->
          faults.corruptMapOutputs(new FileCorruptor(Damage.FLIP_BIT, random.nextLong()));
      case TRUNCATE_MAP_OUTPUT ->
          faults.corruptMapOutputs(new FileCorruptor(Damage.TRUNCATE, random.nextLong()));
      case KILL_LEADER -> killNodes(List.of(leader), hasNewLeader);
      case KILL_ALL_COORDINATORS -> killNodes(cluster.getCoordinators(), () -> true);
      case PAUSE_LEADER -> {
        leader.pause();
        yield new ActiveFault(leader.getId(), hasNewLeader, leader::resume);
      }
      case SINGLE_SURVIVOR -> destroyOtherWorkers();
      case LOSE_DATANODE -> killNodes(List.of(cluster.getHdfs().destroyDataNode()), () -> true);
      case RESTART_NAMENODE -> killNodes(List.of(cluster.getHdfs().getNameNode()), () -> true);
    };
  }

  private ActiveFault destroyOtherWorkers() throws IOException {
    List<WorkerNode> targets = cluster.getWorkers().stream().skip(1).toList();
    for (WorkerNode target : targets) {
      target.destroy();
    }
    return killNodes(
        targets.stream().map(WorkerNode::getProcess).toList(),
        () ->
            cluster
                .getClient()
                .findMetrics()
                .filter(metrics -> metrics.liveWorkers() == 1)
                .isPresent());
  }

  private static ActiveFault killNodes(List<NodeProcess> nodes, BooleanSupplier effect) {
    nodes.forEach(NodeProcess::kill);
    String target = String.join(",", nodes.stream().map(NodeProcess::getId).toList());
    return new ActiveFault(
        target,
        effect,
        () -> {
          for (NodeProcess node : nodes) {
            node.start();
          }
        });
  }
}
