/**
 * Derives the binary encoding and the output text of a Java job's keys and values from their types.
 * Types and codecs are immutable; a decoder or row buffer belongs to one task's thread.
 */
@NullMarked
package dev.millrace.engine.codec;

import org.jspecify.annotations.NullMarked;
