/**
 * The catalog of map outputs: which worker serves each, its copy, and the delivery of locations to
 * reducers. {@link dev.millrace.coordinator.core.shuffle.MapOutputTracker} is the only entry point
 * that changes it.
 */
@NullMarked
package dev.millrace.coordinator.core.shuffle;

import org.jspecify.annotations.NullMarked;
