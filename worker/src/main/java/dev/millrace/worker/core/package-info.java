/**
 * The worker's decisions about jobs, attempts, executors, copies and its leader, as a state
 * machine. {@code WorkerCore} takes one event at a time, and issues commands through the interfaces
 * of an {@code Environment}. It does no I/O, reads no clock and starts no thread, so the daemon and
 * the seeded simulation run the same code. Only {@code LocationList} is shared with other threads.
 */
@NullMarked
package dev.millrace.worker.core;

import org.jspecify.annotations.NullMarked;
