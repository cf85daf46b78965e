/** The command line of the benchmarks, which {@code bench/run} starts. */
@NullMarked
package dev.millrace.bench;

import org.jspecify.annotations.NullMarked;
