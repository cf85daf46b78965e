package dev.millrace.systemtests.cluster;

import static java.util.Objects.requireNonNull;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.support.Gates;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Coordinators, workers and optionally HDFS, started as an operator would start them. Logs go to
 * {@code logs/} in the cluster's directory. The cluster ends with this JVM at the latest.
 */
public final class TestCluster implements AutoCloseable {
  private final Path directory;
  private final List<NodeProcess> coordinators = new ArrayList<>();
  private final List<WorkerNode> workers = new ArrayList<>();
  private final Gates<Link.Transfer> transferGates = new Gates<>();
  private final Deque<AutoCloseable> closeables = new ConcurrentLinkedDeque<>();
  private final @Nullable HdfsNodes hdfs;
  private final ClusterClient client;

  /** Starts the cluster and waits until every worker has registered. */
  public TestCluster(Path directory, ClusterSpec spec) throws IOException {
    this.directory = Files.createDirectories(directory).toRealPath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    try {
      Path keyDirectory = this.directory.resolve("keys");
      Cli.runCommand("keys", "generate", "--dir", keyDirectory, "--host", spec.host())
          .requireSuccess();
      boolean usesTls = !InetAddress.getByName(spec.host()).isLoopbackAddress();
      hdfs = spec.hdfs() ? registerCloseable(new HdfsNodes(this.directory)) : null;
      if (hdfs != null) {
        hdfs.start();
      }
      List<Integer> controlPorts = new ArrayList<>();
      List<String> urls = new ArrayList<>();
      for (int i = 0; i < spec.coordinatorCount(); i++) {
        int httpPort = LoopbackPorts.allocatePort();
        controlPorts.add(LoopbackPorts.allocatePort());
        urls.add((usesTls ? "https://" : "http://") + spec.host() + ":" + httpPort);
        String id = "coordinator-" + i;
        ProcessBuilder builder =
            Cli.buildProcess(
                "coordinator",
                List.of("--id", id, "--key-directory", keyDirectory),
                List.of("--state-uri", getStorageUri() + "/state"),
                List.of("--http-port", httpPort, "--control-port", controlPorts.getLast()),
                spec.formatNodeOptions());
        coordinators.add(registerCloseable(new NodeProcess(id, builder, this.directory)));
      }
      for (int i = 0; i < spec.slotCounts().size(); i++) {
        workers.add(
            registerCloseable(
                new WorkerNode(i, spec, this.directory, controlPorts, transferGates)));
      }
      client =
          new ClusterClient(
              urls,
              keyDirectory.resolve("admin.token"),
              usesTls ? keyDirectory.resolve("cluster.crt") : null);
      startStoppedNodes();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private <T extends AutoCloseable> T registerCloseable(T closeable) {
    closeables.push(closeable);
    return closeable;
  }

  /** Starts every coordinator and worker that is down, and waits until all workers are live. */
  public void startStoppedNodes() throws IOException {
    List<NodeProcess> nodes = listNodes();
    for (NodeProcess node : nodes) {
      node.start();
    }
    Polling.waitUntil(
        workers.size() + " workers have registered; see " + directory.resolve("logs"),
        () -> {
          nodes.forEach(NodeProcess::requireAlive);
          return client
              .findMetrics()
              .filter(metrics -> metrics.liveWorkers() == workers.size())
              .isPresent();
        });
  }

  private List<NodeProcess> listNodes() {
    return Stream.concat(coordinators.stream(), workers.stream().map(WorkerNode::getProcess))
        .toList();
  }

  /** Describes each exit of a node that was not killed. */
  public List<String> listCrashes() {
    return listNodes().stream().flatMap(node -> node.listCrashes().stream()).toList();
  }

  /** Kills every worker and erases its disk. */
  public void destroyWorkers() throws IOException {
    for (WorkerNode worker : workers) {
      worker.destroy();
    }
  }

  public ClusterClient getClient() {
    return client;
  }

  /** Returns a {@code file:} or {@code hdfs:} directory that all nodes share. */
  public String getStorageUri() {
    return hdfs == null ? "file://" + directory.resolve("storage") : hdfs.getUri() + "/storage";
  }

  public List<NodeProcess> getCoordinators() {
    return coordinators;
  }

  /** Waits until a coordinator leads, and returns it. */
  public NodeProcess awaitLeader() {
    client.getMetrics();
    return coordinators.get(client.getLastLeaderIndex());
  }

  public List<WorkerNode> getWorkers() {
    return workers;
  }

  public WorkerNode getWorker(String id) {
    return workers.stream().filter(worker -> worker.getId().equals(id)).findFirst().orElseThrow();
  }

  /** Returns the worker that owns the live executor process {@code pid}. */
  public Optional<WorkerNode> findWorkerOfExecutor(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(ProcessHandle::parent)
        .flatMap(
            parent ->
                workers.stream()
                    .filter(worker -> worker.getProcess().hasPid(parent.pid()))
                    .findFirst());
  }

  /** Returns the gates through which every shuffle response passes. */
  public Gates<Link.Transfer> getTransferGates() {
    return transferGates;
  }

  public HdfsNodes getHdfs() {
    return requireNonNull(hdfs, "The cluster was not started with ClusterSpec.withHdfs");
  }

  @Override
  public synchronized void close() {
    transferGates.openAll();
    for (AutoCloseable node = closeables.poll(); node != null; node = closeables.poll()) {
      try {
        node.close();
      } catch (Exception e) {
        System.err.println("Cannot stop a node of " + directory + ": " + e);
      }
    }
  }
}
