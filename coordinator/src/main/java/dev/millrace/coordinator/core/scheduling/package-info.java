/** Which job gets a slot, which task runs on which worker, and which attempt is preempted. */
@NullMarked
package dev.millrace.coordinator.core.scheduling;

import org.jspecify.annotations.NullMarked;
