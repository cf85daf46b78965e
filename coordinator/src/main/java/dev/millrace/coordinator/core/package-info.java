/**
 * The coordinator's deterministic state machine: events in, log records and commands out.
 *
 * <p>Nothing in this package or below it does I/O, reads a clock or starts a thread. One thread at
 * a time calls {@link dev.millrace.coordinator.core.StateMachine}.
 */
@NullMarked
package dev.millrace.coordinator.core;

import org.jspecify.annotations.NullMarked;
