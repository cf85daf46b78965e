/** The entry point of the command line. Commands run on the main thread. */
@NullMarked
package dev.millrace.cli;

import org.jspecify.annotations.NullMarked;
