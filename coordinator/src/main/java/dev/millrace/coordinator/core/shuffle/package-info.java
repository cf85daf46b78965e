/**
 * The catalog of shuffle files: their replicas, and the delivery of locations to reducers. {@link
 * dev.millrace.coordinator.core.shuffle.MapOutputTracker} is the only entry point that changes it.
 */
@NullMarked
package dev.millrace.coordinator.core.shuffle;

import org.jspecify.annotations.NullMarked;
