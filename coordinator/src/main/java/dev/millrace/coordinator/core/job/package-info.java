/**
 * A job's life from submission through commit to the history, and the answers to clients. It runs
 * on the state machine's thread.
 */
@NullMarked
package dev.millrace.coordinator.core.job;

import org.jspecify.annotations.NullMarked;
