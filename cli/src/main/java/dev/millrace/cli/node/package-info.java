/**
 * Commands that run one node in the foreground or prepare its keys. The main thread blocks until
 * the process is terminated.
 */
@NullMarked
package dev.millrace.cli.node;

import org.jspecify.annotations.NullMarked;
