/**
 * The byte-level boundary between a user's program and whatever drives it. Java jobs and streaming
 * jobs implement {@link dev.millrace.engine.program.JobProgram}; map tasks, reduce tasks and the
 * sequential runner supply its sources and sinks.
 *
 * <p>A source or sink is used by one thread at a time, and reports errors as {@link
 * dev.millrace.engine.program.TaskFailure}.
 */
@NullMarked
package dev.millrace.engine.program;

import org.jspecify.annotations.NullMarked;
