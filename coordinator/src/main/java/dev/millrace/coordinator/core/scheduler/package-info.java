/**
 * Workers, attempts and map output locations, and the policies over them: placement, fair shares,
 * preemption, retries, fetch blame and backups.
 *
 * <p>None of this state is logged: a new leader rebuilds it from the job ledgers and the workers'
 * registrations. {@code Job}, {@code Stage}, {@code Task}, {@code Attempt}, {@code Worker} and
 * {@code Participant} hold it; each other class is one policy or one index. All run on the state
 * machine's thread, and their times are {@code LogicalClock.getActiveMillis} unless a name says
 * "epoch".
 */
@NullMarked
package dev.millrace.coordinator.core.scheduler;

import org.jspecify.annotations.NullMarked;
