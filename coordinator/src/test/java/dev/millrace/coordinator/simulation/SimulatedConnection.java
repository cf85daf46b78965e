package dev.millrace.coordinator.simulation;

import dev.millrace.coordinator.core.event.Event;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.WorkerMessage;

/**
 * A control connection. Messages are delayed and repeated, and either direction can silently lose
 * everything from some point on.
 */
final class SimulatedConnection {
  /** One direction, which preserves order. */
  private final class Direction {
    private final SimulatedProcess receiver;
    private long lastArrivalMillis;
    private boolean broken;

    Direction(SimulatedProcess receiver) {
      this.receiver = receiver;
    }

    void deliver(Runnable delivery) {
      broken |= simulation.faults.drawMessageLoss();
      if (!broken) {
        long nowMillis = simulation.loop.getMillis();
        lastArrivalMillis =
            Math.max(lastArrivalMillis, nowMillis + simulation.faults.drawNetworkDelayMillis());
        receiver.scheduleAction(lastArrivalMillis - nowMillis, delivery);
      }
    }
  }

  private final Simulation simulation;
  private final SimulatedWorker worker;
  private final SimulatedLeader leader;
  private final Direction toLeader;
  private final Direction toWorker;
  private final long id;

  SimulatedConnection(Simulation simulation, SimulatedWorker worker, SimulatedLeader leader) {
    this.simulation = simulation;
    this.worker = worker;
    this.leader = leader;
    toLeader = new Direction(leader.process);
    toWorker = new Direction(worker.process);
    id = leader.addConnection(this);
  }

  void sendToLeader(WorkerMessage message) {
    Runnable delivery = () -> leader.applyEvent(new Event.MessageReceived(id, message));
    toLeader.deliver(delivery);
    if (simulation.faults.drawDuplication()) {
      if (message.hasRegister()) { // An inventory is true only at the start of its connection.
        toLeader.deliver(delivery);
      } else {
        simulation.loop.scheduleAction(
            simulation.loop.drawMillis(1, 2_000), () -> toLeader.deliver(delivery));
      }
    }
  }

  void sendToWorker(CoordinatorMessage message) {
    toWorker.deliver(() -> worker.receiveMessage(this, message));
  }

  void closeFromWorker() {
    toLeader.deliver(() -> leader.onConnectionClosed(id));
    toLeader.broken = true;
  }

  void closeFromLeader() {
    toWorker.deliver(() -> worker.onConnectionClosed(this));
    toWorker.broken = true;
    leader.process.scheduleAction(1, () -> leader.onConnectionClosed(id));
  }
}
