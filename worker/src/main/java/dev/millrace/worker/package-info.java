/**
 * The worker process: its options, and the wiring of its parts. The main thread sends heartbeats.
 */
@NullMarked
package dev.millrace.worker;

import org.jspecify.annotations.NullMarked;
