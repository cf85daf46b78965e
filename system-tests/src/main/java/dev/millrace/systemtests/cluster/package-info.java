/**
 * A cluster of real processes on this machine whose nodes, links and disks can be impaired one by
 * one. One thread at a time controls a node; links forward on their own virtual threads.
 */
@NullMarked
package dev.millrace.systemtests.cluster;

import org.jspecify.annotations.NullMarked;
