/**
 * A virtual-time performance model of workers, storage and the log around the real state machine.
 * The core's tests and the scheduling experiments drive it from one thread.
 */
@NullMarked
package dev.millrace.coordinator.core.model;

import org.jspecify.annotations.NullMarked;
