/**
 * Workers and hosts: membership, liveness, and the measured speed of each processor, disk and link.
 * This package knows nothing of jobs.
 *
 * <p>Here and in the packages built on it, nothing is logged, everything runs on the state
 * machine's thread, and times are {@code LogicalClock.getActiveMillis} unless a name says "epoch".
 */
@NullMarked
package dev.millrace.coordinator.core.cluster;

import org.jspecify.annotations.NullMarked;
