/**
 * Benchmarks of scheduling on real processes: one job under faults, and a night of many jobs. They
 * run on the main thread; one virtual thread applies timed faults or samples the cluster.
 */
@NullMarked
package dev.millrace.bench.faults;

import org.jspecify.annotations.NullMarked;
