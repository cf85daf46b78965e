/**
 * The entry point to scheduling, and the views of its state. Dependencies point one way: this
 * package uses {@code scheduling} and {@code recovery}, which use {@code shuffle}, which uses
 * {@code graph}, which uses {@code cluster}.
 */
@NullMarked
package dev.millrace.coordinator.core.scheduler;

import org.jspecify.annotations.NullMarked;
