/**
 * Turns a split into chunks of whole records: their ownership, decompression and decoding.
 * Everything runs on the task's thread, except the getters that report progress.
 */
@NullMarked
package dev.millrace.engine.input;

import org.jspecify.annotations.NullMarked;
