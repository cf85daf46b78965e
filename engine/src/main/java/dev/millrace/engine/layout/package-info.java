/**
 * Describes how a text file is divided into records and columns, and derives that from the job's
 * options and the file's first lines. It does no I/O.
 */
@NullMarked
package dev.millrace.engine.layout;

import org.jspecify.annotations.NullMarked;
