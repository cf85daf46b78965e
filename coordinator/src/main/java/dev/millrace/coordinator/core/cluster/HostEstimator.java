package dev.millrace.coordinator.core.cluster;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the speed of each CPU, disk and link from all transfers and attempts, across jobs.
 *
 * <p>Samples are summed over short windows. A resource's rate is what it delivered to all of its
 * users while it was busy, so a long queue at a healthy disk is not slowness. Only the bottleneck
 * of a transfer can be found slow by it. See {@code journal/host-estimator.md}.
 */
public final class HostEstimator {
  private static final int HEARTBEATS_PER_WINDOW = 2;
  private static final int WINDOWS_PER_WRITE_WINDOW = 8;
  private static final int MIN_WAITING_WRITERS = 2;
  private static final int MIN_COMPARABLE_GAUGES = 3;
  private static final double BOTTLENECK_WAIT_FACTOR = 2;
  private static final double SATURATED_WAIT_FACTOR = 4;
  private static final double BUSIER_WAIT_FACTOR = 1.5;
  private static final double NANOS_PER_MILLI = 1e6;

  /** One worker's transfers from one peer. A null gauge is not on their path, or is unknown. */
  private record Flow(
      @Nullable Gauge disk,
      @Nullable Gauge outbound,
      @Nullable Gauge inbound,
      TransferTotal total) {
    double getWaitMillis() {
      return (double) total.getWaitNanos() / NANOS_PER_MILLI;
    }

    double getWaitPerByte() {
      return getWaitMillis() / (double) (total.getByteCount() + 1);
    }

    Stream<Gauge> streamPath() {
      return Stream.of(disk, outbound, inbound).filter(Objects::nonNull);
    }
  }

  private final LogicalClock clock;
  private final Cluster cluster;
  private final List<Flow> flows = new ArrayList<>();
  private final Set<Gauge> sampledGauges = new LinkedHashSet<>();

  private final Set<Gauge> knownGauges = new LinkedHashSet<>();

  private final Map<Resource, Double> typicalRates = new EnumMap<>(Resource.class);
  private final Set<Gauge> writeGauges = new LinkedHashSet<>();
  private long windowStartMillis;
  private long writeWindowStartMillis;

  public HostEstimator(LogicalClock clock, Cluster cluster) {
    this.clock = clock;
    this.cluster = cluster;
  }

  /** Returns the median bytes in a millisecond of a disk or link, or 0 if that is unknown. */
  public double getTypicalRate(Resource resource) {
    return typicalRates.getOrDefault(resource, 0.0);
  }

  /** Records what {@code receiver} has transferred since its previous heartbeat. */
  public void recordTransfer(Worker receiver, TransferTotal increment) {
    if (increment.getKind() == TransferKind.BLOCK_WRITE) {
      for (String host : increment.getPeerHost().split(",", -1)) {
        recordWrite(increment.toBuilder().setPeerHost(host).build());
      }
      return;
    }
    Flow flow =
        increment.getKind() == TransferKind.BLOCK_READ
            ? traceBlockRead(receiver, increment)
            : traceFetch(receiver, increment);
    if (flow != null) {
      flows.add(flow);
      flow.streamPath()
          .forEach(
              gauge -> addSample(gauge, (double) increment.getByteCount(), flow.getWaitMillis()));
    }
  }

  /** Records that work which takes its peers {@code typicalMillis} took {@code actualMillis}. */
  public void recordComputation(Worker worker, double typicalMillis, double actualMillis) {
    Gauge cpu = worker.getOwnGauge(Resource.CPU);
    addSample(cpu, typicalMillis, actualMillis);
    cpu.attributeWait(actualMillis, cpu);
  }

  /** Ends the current window if it is complete. */
  public void updateEstimates(int heartbeatIntervalMillis) {
    long nowMillis = clock.getActiveMillis();
    long windowMillis = nowMillis - windowStartMillis;
    if (windowMillis < (long) HEARTBEATS_PER_WINDOW * heartbeatIntervalMillis) {
      return;
    }
    windowStartMillis = nowMillis;
    sampledGauges.forEach(gauge -> gauge.measureWindow((double) windowMillis));
    for (Flow flow : flows) {
      Gauge bottleneck = findBottleneck(flow);
      flow.streamPath().forEach(gauge -> gauge.attributeWait(flow.getWaitMillis(), bottleneck));
    }
    flows.clear();
    for (Gauge gauge : sampledGauges) {
      gauge.updateRate(nowMillis);
      knownGauges.add(gauge);
    }
    for (Gauge gauge : knownGauges) {
      changeGauge(gauge, changed -> changed.expireEstimate(nowMillis));
    }
    knownGauges.removeIf(gauge -> gauge.getRate() == 0 && !gauge.isSlow());
    for (Resource resource : Resource.values()) {
      typicalRates.put(
          resource, resource == Resource.CPU ? 1 : computeMedian(resource, Gauge::getRate));
    }
    double senderWaitMillis = computeMedian(Resource.OUTBOUND_LINK, Gauge::getWaitMillis);
    for (Gauge gauge : sampledGauges) {
      changeGauge(
          gauge,
          changed ->
              changed.updateSpeed(
                  getTypicalRate(changed.getResource()), senderWaitMillis, (double) windowMillis));
    }
    sampledGauges.clear();
    if (nowMillis - writeWindowStartMillis >= WINDOWS_PER_WRITE_WINDOW * windowMillis) {
      updateWriteEstimates(nowMillis);
    }
  }

  private void recordWrite(TransferTotal increment) {
    Host host = cluster.findHost(increment.getPeerHost());
    if (host != null) {
      if (writeGauges.isEmpty()) {
        writeWindowStartMillis = clock.getActiveMillis();
      }
      Gauge gauge = host.getGauge(Resource.DISK_WRITE);
      gauge.addSample(
          (double) increment.getByteCount(), (double) increment.getWaitNanos() / NANOS_PER_MILLI);
      writeGauges.add(gauge);
    }
  }

  /**
   * A writer waits for the slowest host of its pipeline, so a host with few waiting writers may
   * only share them with a slow one. Only those with the most can be bottlenecks.
   */
  private void updateWriteEstimates(long nowMillis) {
    double windowMillis = (double) (nowMillis - writeWindowStartMillis);
    double mostWaitMillis = writeGauges.stream().mapToDouble(Gauge::getWaitMillis).max().orElse(0);
    double minWaitMillis =
        Math.max(mostWaitMillis / BUSIER_WAIT_FACTOR, MIN_WAITING_WRITERS * windowMillis);
    double explainedMillis =
        writeGauges.stream().filter(Gauge::isSlow).mapToDouble(Gauge::getWaitMillis).sum();
    for (Gauge gauge : writeGauges) {
      gauge.measureWindow(windowMillis);
      if (gauge.isSlow() || gauge.getWaitMillis() - explainedMillis >= minWaitMillis) {
        gauge.attributeWait(gauge.getWaitMillis(), gauge);
      } else {
        gauge.attributeWaitElsewhere();
      }
      gauge.updateRate(nowMillis);
      knownGauges.add(gauge);
    }
    double typicalRate = computeMedian(Resource.DISK_WRITE, Gauge::getRate);
    writeGauges.forEach(
        gauge -> changeGauge(gauge, changed -> changed.updateSpeed(typicalRate, 0, windowMillis)));
    writeGauges.clear();
  }

  private Flow traceBlockRead(Worker reader, TransferTotal increment) {
    Host source = cluster.findHost(increment.getPeerHost());
    boolean isRemote = !reader.getHost().equals(source);
    return new Flow(
        source == null ? null : source.getGauge(Resource.DISK),
        source == null || !isRemote ? null : source.getGauge(Resource.OUTBOUND_LINK),
        isRemote ? reader.getHost().getGauge(Resource.INBOUND_LINK) : null,
        increment);
  }

  /** With too few hosts to compare, each worker is measured as if it had a link of its own. */
  private @Nullable Flow traceFetch(Worker receiver, TransferTotal increment) {
    Worker source = cluster.findWorker(increment.getPeerWorkerId());

    if (!cluster.hasComparableHosts()) {
      return receiver.equals(source)
          ? null
          : new Flow(
              null,
              source == null ? null : source.getOwnGauge(Resource.OUTBOUND_LINK),
              receiver.getOwnGauge(Resource.INBOUND_LINK),
              increment);
    }
    Host host = source == null ? cluster.findHost(increment.getPeerHost()) : source.getHost();
    return receiver.getHost().equals(host)
        ? null
        : new Flow(
            null,
            host == null ? null : host.getGauge(Resource.OUTBOUND_LINK),
            receiver.getHost().getGauge(Resource.INBOUND_LINK),
            increment);
  }

  private void addSample(Gauge gauge, double amount, double waitMillis) {
    gauge.addSample(amount, waitMillis);
    sampledGauges.add(gauge);
  }

  /** A saturated resource whose other transfers wait comparably needs no further explanation. */
  private @Nullable Gauge findBottleneck(Flow flow) {
    Optional<Gauge> saturated =
        flow.streamPath()
            .filter(
                gauge ->
                    gauge.isSaturated(getTypicalRate(gauge.getResource()))
                        && flow.getWaitPerByte() <= SATURATED_WAIT_FACTOR * gauge.getWaitPerByte())
            .max(Comparator.comparingDouble(Gauge::getWaitPerByte));
    return saturated.isPresent()
        ? saturated.get()
        : chooseBottleneck(chooseSender(flow.disk(), flow.outbound()), flow.inbound());
  }

  /** The link is at fault if the disk serves local reads much faster, or if that is known. */
  private static @Nullable Gauge chooseSender(@Nullable Gauge disk, @Nullable Gauge outbound) {
    if (disk == null || outbound == null) {
      return disk == null ? outbound : disk;
    }
    return waitsLonger(outbound, disk) || outbound.isSlow() ? outbound : disk;
  }

  /**
   * Prefers the end whose other transfers wait too, then a known slow one, then the busier. Returns
   * null if nothing tells them apart.
   */
  private static @Nullable Gauge chooseBottleneck(
      @Nullable Gauge sender, @Nullable Gauge receiver) {
    if (sender == null || receiver == null) {
      return sender;
    }
    if (waitsLonger(sender, receiver) || waitsLonger(receiver, sender)) {
      return waitsLonger(sender, receiver) ? sender : receiver;
    }
    if (sender.isProbablySlow() != receiver.isProbablySlow()) {
      return sender.isProbablySlow() ? sender : receiver;
    }
    if (receiver.getWaitMillis() > BUSIER_WAIT_FACTOR * sender.getWaitMillis()) {
      return receiver;
    }
    return sender.getWaitMillis() > BUSIER_WAIT_FACTOR * receiver.getWaitMillis() ? sender : null;
  }

  private static boolean waitsLonger(Gauge first, Gauge second) {
    return first.getWaitPerByte() > BOTTLENECK_WAIT_FACTOR * second.getWaitPerByte();
  }

  private double computeMedian(Resource resource, ToDoubleFunction<Gauge> quantity) {
    double[] values =
        knownGauges.stream()
            .filter(gauge -> gauge.getResource() == resource && gauge.getRate() > 0)
            .mapToDouble(quantity)
            .sorted()
            .toArray();
    return values.length < MIN_COMPARABLE_GAUGES ? 0 : values[values.length / 2];
  }

  private void changeGauge(Gauge gauge, Consumer<Gauge> change) {
    boolean wasSlow = gauge.isSlow();
    change.accept(gauge);
    if (gauge.isSlow() != wasSlow) {
      cluster.reindexHost(gauge.getHost());
    }
  }
}
