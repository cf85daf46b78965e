/**
 * Turns input chunks into the lines or typed rows that a job maps. Delimiters are indexed a block
 * at a time, so that reading a field costs two array loads. One map task's thread runs a scanner.
 */
@NullMarked
package dev.millrace.engine.line;

import org.jspecify.annotations.NullMarked;
