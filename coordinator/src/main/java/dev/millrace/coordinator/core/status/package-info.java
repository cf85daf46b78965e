/**
 * What the status and the report say about active jobs: progress, waits, estimated ends and where
 * the time went. It reads the task graph and never changes it. Scheduling depends on it only to
 * learn that a deadline is at risk.
 */
@NullMarked
package dev.millrace.coordinator.core.status;

import org.jspecify.annotations.NullMarked;
