/**
 * The active jobs with their stages, tasks and attempts, and what has been measured about them.
 *
 * <p>A new leader rebuilds all of it from the job ledgers and the workers' registrations. Policies
 * read these classes, and change what affects scheduling only through {@link
 * dev.millrace.coordinator.core.graph.TaskGraph}, which keeps the indexes consistent.
 */
@NullMarked
package dev.millrace.coordinator.core.graph;

import org.jspecify.annotations.NullMarked;
