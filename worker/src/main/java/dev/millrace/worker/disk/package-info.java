/**
 * The files in a worker's data directory. Methods block on I/O, so they run on the disk thread or
 * on a job's preparation thread, never under the daemon's lock.
 */
@NullMarked
package dev.millrace.worker.disk;

import org.jspecify.annotations.NullMarked;
