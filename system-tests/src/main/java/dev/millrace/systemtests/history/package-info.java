/** The ordered record of what clients sent and received. Any thread may append to it. */
@NullMarked
package dev.millrace.systemtests.history;

import org.jspecify.annotations.NullMarked;
