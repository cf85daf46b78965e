/**
 * Starts, observes and kills executor processes. Each executor has a thread that reads its reports,
 * one that sends its commands and one that drains its output.
 */
@NullMarked
package dev.millrace.worker.process;

import org.jspecify.annotations.NullMarked;
