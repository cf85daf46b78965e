/** Turns a job's source file or jar into a checked jar. The command's thread runs it. */
@NullMarked
package dev.millrace.cli.compile;

import org.jspecify.annotations.NullMarked;
