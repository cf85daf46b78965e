/**
 * Reads replicated blocks ahead of their consumer, and leaves a slow replica in mid-block. One
 * thread consumes each stream, and each request to a replica runs on a pooled daemon thread. {@code
 * journal/replica-reads.md} has the measurements.
 */
@NullMarked
package dev.millrace.storage.replica;

import org.jspecify.annotations.NullMarked;
