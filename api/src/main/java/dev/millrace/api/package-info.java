/**
 * What a job is written against. Start at {@link dev.millrace.api.Mapper}.
 *
 * <p>One thread runs each job instance. Only that thread may use the instance's emitter, output,
 * values and counters; {@link dev.millrace.api.Line} and {@link dev.millrace.api.Text} are
 * immutable.
 */
@NullMarked
package dev.millrace.api;

import org.jspecify.annotations.NullMarked;
