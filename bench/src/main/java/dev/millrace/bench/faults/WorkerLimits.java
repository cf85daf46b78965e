package dev.millrace.bench.faults;

import dev.millrace.systemtests.cluster.WorkerNode;
import java.io.IOException;

/** The equal share of the machine that each worker gets, whatever happens to the others. */
record WorkerLimits(double coreCount, long diskBytesPerSecond, long linkBytesPerSecond) {
  void applyTo(WorkerNode worker) throws IOException {
    worker.getResources().limitCpu(coreCount);
    worker.getResources().limitDiskWrites(diskBytesPerSecond);
    worker.getShuffleLink().setBytesPerSecond(linkBytesPerSecond);
  }
}
