/** Reads ORC files with the ORC library, on the thread of the task. */
@NullMarked
package dev.millrace.format.orc;

import org.jspecify.annotations.NullMarked;
