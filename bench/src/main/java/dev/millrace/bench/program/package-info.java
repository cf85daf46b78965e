/** Measures Java jobs without the sort and the shuffle, on the main thread of a new JVM. */
@NullMarked
package dev.millrace.bench.program;

import org.jspecify.annotations.NullMarked;
