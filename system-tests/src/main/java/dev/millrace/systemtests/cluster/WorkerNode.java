package dev.millrace.systemtests.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.support.Gates;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker process with its disk, its links to the coordinators and the link to its shuffle port.
 */
public final class WorkerNode implements AutoCloseable {
  /** What a restarted worker finds in its data directory. */
  public enum DiskState {
    INTACT,
    /** The content at the last {@link #saveDiskSnapshot}. */
    OLD,
    EMPTY
  }

  private final Path dataDirectory;
  private final Path snapshotDirectory;
  private final List<Link> controlLinks = new ArrayList<>();
  private final Link shuffleLink;
  private final @Nullable WorkerResources resources;
  private final NodeProcess process;

  WorkerNode(
      int index,
      ClusterSpec spec,
      Path clusterDirectory,
      List<Integer> controlPorts,
      Gates<Link.Transfer> transferGates)
      throws IOException {
    String id = "worker-" + index;
    Path diskDirectory = clusterDirectory.resolve(id);
    dataDirectory = diskDirectory.resolve("data");
    snapshotDirectory = clusterDirectory.resolve(id + "-snapshot");
    for (int port : controlPorts) {
      controlLinks.add(
          new Link(id, new InetSocketAddress(spec.host(), port), new Gates<>(), index));
    }
    int shufflePort = LoopbackPorts.allocatePort();
    shuffleLink =
        new Link(id, new InetSocketAddress(spec.host(), shufflePort), transferGates, index);
    ProcessBuilder builder =
        Cli.buildProcess(
            "worker",
            List.of("--id", id),
            List.of(
                "--coordinators",
                controlLinks.stream()
                    .map(link -> spec.host() + ":" + link.getPort())
                    .collect(joining(","))),
            List.of("--key-directory", clusterDirectory.resolve("keys")),
            List.of("--data-directory", dataDirectory),
            List.of("--slots", spec.slotCounts().get(index), "--task-memory", spec.taskMemory()),
            List.of("--port", shufflePort, "--advertised-port", shuffleLink.getPort()),
            spec.formatNodeOptions());
    resources = spec.diskBytes() > 0 ? new WorkerResources(diskDirectory, spec.diskBytes()) : null;
    if (resources != null) {
      builder.command(resources.wrapCommand(builder.command()));
    }
    process = new NodeProcess(id, builder, clusterDirectory);
  }

  public String getId() {
    return process.getId();
  }

  public NodeProcess getProcess() {
    return process;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public List<Link> getControlLinks() {
    return controlLinks;
  }

  public Link getShuffleLink() {
    return shuffleLink;
  }

  public List<Link> listLinks() {
    return Stream.concat(controlLinks.stream(), Stream.of(shuffleLink)).toList();
  }

  public WorkerResources getResources() {
    return requireNonNull(resources, "The cluster was not started with ClusterSpec.withOwnDisks");
  }

  /** Lists the files that the worker holds for any job. */
  public List<Path> listJobFiles() {
    return FileTrees.listFiles(dataDirectory.resolve("jobs"));
  }

  public List<Path> listMapOutputs() {
    return listJobFiles().stream().filter(file -> file.toString().endsWith(".out")).toList();
  }

  public void saveDiskSnapshot() throws IOException {
    synchronized (process) {
      FileTrees.deleteContents(snapshotDirectory);
      FileTrees.copyFiles(dataDirectory, snapshotDirectory);
    }
  }

  /** Kills the worker. What its shuffle link has not yet delivered is lost. */
  public void kill() throws IOException {
    process.kill();
    shuffleLink.resetConnections();
  }

  /** Kills the worker and erases its disk. */
  public void destroy() throws IOException {
    synchronized (process) {
      kill();
      FileTrees.deleteContents(dataDirectory);
    }
  }

  /** Kills the worker if it is running, and starts it again. */
  public void restart(DiskState diskState) throws IOException {
    synchronized (process) {
      switch (diskState) {
        case INTACT -> kill();
        case EMPTY -> destroy();
        case OLD -> {
          destroy();
          FileTrees.copyFiles(snapshotDirectory, dataDirectory);
        }
      }
      process.start();
    }
  }

  @Override
  public void close() throws IOException {
    try (resources) {
      process.close();
      for (Link link : listLinks()) {
        link.close();
      }
    }
  }
}
