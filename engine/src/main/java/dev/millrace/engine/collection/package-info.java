/** Gives a job's {@code Set.of} and {@code Map.of} the same iteration order in every JVM. */
@NullMarked
package dev.millrace.engine.collection;

import org.jspecify.annotations.NullMarked;
