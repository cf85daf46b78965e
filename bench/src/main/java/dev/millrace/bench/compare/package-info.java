/** Runs Millrace and its peers alternately and verifies every output, on the main thread. */
@NullMarked
package dev.millrace.bench.compare;

import org.jspecify.annotations.NullMarked;
