/**
 * Benchmarks of real coordinator processes against simulated workers on real sockets. Each worker
 * reads on its own virtual thread, and a shared timer pool ends its tasks and sends its heartbeats.
 */
@NullMarked
package dev.millrace.bench.coordinator;

import org.jspecify.annotations.NullMarked;
