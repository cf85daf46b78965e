/**
 * The contract between a format's reader and a program that reads columns by name: a {@link
 * dev.millrace.engine.table.Projection} goes in, and {@link dev.millrace.engine.table.RowBatch}es
 * of typed columns come out. Runs on the task's thread.
 */
@NullMarked
package dev.millrace.engine.table;

import org.jspecify.annotations.NullMarked;
