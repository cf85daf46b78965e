/**
 * The coordinator process: the threads, clocks and sockets around the state machine and its log.
 *
 * <p>The {@code coordinator} thread follows the log as a standby. As a leader it hands the state
 * machine to {@code event-loop}, and becomes that thread's watchdog. {@code log-writer} appends
 * batches, {@code storage-N} threads run storage operations, {@code message-dispatcher} wakes the
 * connections' senders, and {@code task-log-writer} saves task logs. Each connection and client
 * request has a thread that only queues events.
 */
@NullMarked
package dev.millrace.coordinator.server;

import org.jspecify.annotations.NullMarked;
