/**
 * Creates the JVM's ahead-of-time caches from a training run in child processes. It runs on the
 * main thread.
 */
@NullMarked
package dev.millrace.cli.prepare;

import org.jspecify.annotations.NullMarked;
