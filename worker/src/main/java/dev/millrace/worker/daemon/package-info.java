/**
 * The threads and the I/O around {@code WorkerCore}. Each thread delivers its own events through
 * {@code EventDispatcher}, whose monitor is the only lock on the worker's state.
 */
@NullMarked
package dev.millrace.worker.daemon;

import org.jspecify.annotations.NullMarked;
