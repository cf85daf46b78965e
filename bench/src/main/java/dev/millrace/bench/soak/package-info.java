/**
 * Checks that thousands of jobs leave no process larger. A small thread pool submits the jobs, and
 * the main thread samples the idle cluster.
 */
@NullMarked
package dev.millrace.bench.soak;

import org.jspecify.annotations.NullMarked;
