/**
 * Receives reports from running user code and can hold that code at a gate. Each report has its own
 * virtual thread.
 */
@NullMarked
package dev.millrace.systemtests.probe;

import org.jspecify.annotations.NullMarked;
