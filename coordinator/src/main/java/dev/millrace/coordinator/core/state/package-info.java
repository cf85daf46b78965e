/**
 * The durable state, which changes only by applying log records, and the outbox that appends them.
 * It runs on the state machine's thread.
 */
@NullMarked
package dev.millrace.coordinator.core.state;

import org.jspecify.annotations.NullMarked;
