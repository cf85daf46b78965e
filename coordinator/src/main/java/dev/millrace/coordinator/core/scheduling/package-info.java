/**
 * Which job gets a slot, which task runs on which worker, and which attempt is preempted. {@link
 * dev.millrace.coordinator.core.scheduling.Scheduler} is the entry point. Dependencies point one
 * way: this package uses {@code recovery}, which uses {@code shuffle}, which uses {@code graph},
 * which uses {@code cluster}.
 */
@NullMarked
package dev.millrace.coordinator.core.scheduling;

import org.jspecify.annotations.NullMarked;
