/**
 * Turns the program options of {@code millrace run} into settings, parameters and artifacts, on the
 * calling thread.
 */
@NullMarked
package dev.millrace.cli.run;

import org.jspecify.annotations.NullMarked;
