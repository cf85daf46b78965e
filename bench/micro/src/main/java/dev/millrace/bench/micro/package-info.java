/** JMH benchmarks of the engine's inner loops, each on one thread. See {@code bench/micro/run}. */
@NullMarked
package dev.millrace.bench.micro;

import org.jspecify.annotations.NullMarked;
