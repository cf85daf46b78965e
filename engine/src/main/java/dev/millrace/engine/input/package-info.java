/**
 * Turns a split into chunks of whole lines: line ownership, decompression and headers. Everything
 * runs on the task's thread, except the getters that report progress.
 */
@NullMarked
package dev.millrace.engine.input;

import org.jspecify.annotations.NullMarked;
