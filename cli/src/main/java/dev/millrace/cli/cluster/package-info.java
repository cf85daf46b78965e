/**
 * Local clusters of separate processes, and the options that select a cluster. Nodes are launched
 * from the common fork-join pool, and a temporary cluster starts and restarts them in the
 * background.
 */
@NullMarked
package dev.millrace.cli.cluster;

import org.jspecify.annotations.NullMarked;
