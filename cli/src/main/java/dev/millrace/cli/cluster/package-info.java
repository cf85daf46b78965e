/**
 * Local clusters of separate processes, and the options that select a cluster. Nodes are launched
 * from a short-lived thread pool; all else runs on the caller's thread.
 */
@NullMarked
package dev.millrace.cli.cluster;

import org.jspecify.annotations.NullMarked;
