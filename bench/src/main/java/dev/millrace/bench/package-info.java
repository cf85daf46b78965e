/** The command line of the benchmarks, which {@code bench/run} starts. Runs on the main thread. */
@NullMarked
package dev.millrace.bench;

import org.jspecify.annotations.NullMarked;
