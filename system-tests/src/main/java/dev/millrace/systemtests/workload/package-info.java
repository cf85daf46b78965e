/**
 * Submits jobs and records what clients and readers of the output see. Each client and each job's
 * observer has a virtual thread. It injects no faults, so it runs against any cluster.
 */
@NullMarked
package dev.millrace.systemtests.workload;

import org.jspecify.annotations.NullMarked;
