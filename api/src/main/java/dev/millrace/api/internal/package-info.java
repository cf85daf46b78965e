/**
 * Parsers of byte ranges that {@code Text} and the engine share. They are not part of the API, and
 * jobs cannot load them. Any thread may call them. Every range is {@code start} inclusive to {@code
 * end} exclusive.
 */
@NullMarked
package dev.millrace.api.internal;

import org.jspecify.annotations.NullMarked;
