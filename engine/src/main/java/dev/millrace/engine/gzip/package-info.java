/**
 * A strict gzip decoder, used by one thread. journal/compressed-input.md says why it replaces zlib.
 */
@NullMarked
package dev.millrace.engine.gzip;

import org.jspecify.annotations.NullMarked;
