/**
 * The map side of the data path: collects emitted records, groups and sorts them by partition and
 * key, and spills them. One thread at a time uses it.
 */
@NullMarked
package dev.millrace.engine.sort;

import org.jspecify.annotations.NullMarked;
