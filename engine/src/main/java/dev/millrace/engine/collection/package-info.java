/** Gives the sets and maps of a job the same iteration order in every JVM. */
@NullMarked
package dev.millrace.engine.collection;

import org.jspecify.annotations.NullMarked;
