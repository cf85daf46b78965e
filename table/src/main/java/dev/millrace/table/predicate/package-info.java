/**
 * The predicates of {@code --where} and {@code --overwrite-where}: their syntax, and what a file's
 * path decides about them. All values are immutable.
 */
@NullMarked
package dev.millrace.table.predicate;

import org.jspecify.annotations.NullMarked;
