/** The checkout's files and commands, which several benchmarks use. Any thread may call. */
@NullMarked
package dev.millrace.bench.support;

import org.jspecify.annotations.NullMarked;
