package dev.millrace.storage.replica;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Creates the daemon threads that block on remote storage. */
public final class ReplicaThreads {
  private ReplicaThreads() {}

  public static ExecutorService createPool(String threadName) {
    return Executors.newCachedThreadPool(body -> createThread(threadName, body));
  }

  /** The thread inherits nothing from its creator, which may be running a job's code. */
  private static Thread createThread(String name, Runnable body) {
    ThreadGroup rootGroup = Thread.currentThread().getThreadGroup();
    while (rootGroup.getParent() != null) {
      rootGroup = rootGroup.getParent();
    }
    Thread thread =
        Thread.ofPlatform()
            .group(rootGroup)
            .name(name)
            .daemon()
            .inheritInheritableThreadLocals(false)
            .unstarted(body);
    thread.setContextClassLoader(ReplicaThreads.class.getClassLoader());
    return thread;
  }
}
