/** One checker for each promise. Checkers are pure functions of a history. */
@NullMarked
package dev.millrace.systemtests.check;

import org.jspecify.annotations.NullMarked;
