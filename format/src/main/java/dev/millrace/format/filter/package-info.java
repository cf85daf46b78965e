/**
 * Evaluates an input's predicate on the columns and statistics of any format. A reader binds the
 * predicate's fields apart from the job's, so they never change what the job reads. Runs on the
 * task's thread.
 */
@NullMarked
package dev.millrace.format.filter;

import org.jspecify.annotations.NullMarked;
