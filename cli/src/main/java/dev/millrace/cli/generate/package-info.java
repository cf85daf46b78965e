/**
 * Synthetic ad logs, their expected totals, and the {@code generate} and {@code demo} commands. The
 * totals come from the drawn numbers, so they depend on no reader, codec, sort or sum of the
 * engine. Files are processed in parallel on the common fork-join pool.
 */
@NullMarked
package dev.millrace.cli.generate;

import org.jspecify.annotations.NullMarked;
