/**
 * Runs mappers, combiners and reducers that speak Hadoop Streaming's line protocol. Everything runs
 * on the task's thread.
 */
@NullMarked
package dev.millrace.engine.streaming;

import org.jspecify.annotations.NullMarked;
