/**
 * Turns input chunks into the lines that a Java job maps. Delimiters are indexed a block at a time,
 * so that reading a field costs two array loads. It also refuses CSV records of several lines. One
 * map task's thread runs a scanner.
 */
@NullMarked
package dev.millrace.engine.line;

import org.jspecify.annotations.NullMarked;
