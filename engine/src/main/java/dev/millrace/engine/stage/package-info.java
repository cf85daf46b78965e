/**
 * Moves a step of a task to a thread of its own while the machine has idle processors. The task's
 * thread starts each stage, and ends it before the attempt ends.
 */
@NullMarked
package dev.millrace.engine.stage;

import org.jspecify.annotations.NullMarked;
