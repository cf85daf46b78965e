/**
 * Immutable status records, which the HTTP API serializes as they are. Any thread may read them.
 */
@NullMarked
package dev.millrace.coordinator.core.view;

import org.jspecify.annotations.NullMarked;
