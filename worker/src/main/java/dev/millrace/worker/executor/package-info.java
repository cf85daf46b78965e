/**
 * The process that runs user code. Its main thread reads the worker's commands, a task thread runs
 * one attempt at a time, and a monitor thread reports progress and enforces limits.
 */
@NullMarked
package dev.millrace.worker.executor;

import org.jspecify.annotations.NullMarked;
