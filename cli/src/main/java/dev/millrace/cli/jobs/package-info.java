/**
 * Commands that inspect, change and verify submitted jobs. They run on the main thread;
 * verification reads files in parallel.
 */
@NullMarked
package dev.millrace.cli.jobs;

import org.jspecify.annotations.NullMarked;
