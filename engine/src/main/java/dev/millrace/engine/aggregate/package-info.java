/**
 * Folds values as their {@link dev.millrace.engine.program.Aggregates} describe, without user code.
 * One thread uses each instance.
 */
@NullMarked
package dev.millrace.engine.aggregate;

import org.jspecify.annotations.NullMarked;
