/**
 * The worker's state: jobs, attempts, slots and the link to the leader. One lock, the monitor of
 * {@code WorkerDaemon}, guards all of it. Threads that receive messages take that lock, and no disk
 * or network I/O happens under it.
 */
@NullMarked
package dev.millrace.worker.daemon;

import org.jspecify.annotations.NullMarked;
