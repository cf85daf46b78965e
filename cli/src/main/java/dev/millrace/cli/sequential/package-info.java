/**
 * The reference run that defines a job's correct output, and the sample and replay runs built on
 * it. One thread, and no sort, spill, merge or shuffle code of the engine.
 */
@NullMarked
package dev.millrace.cli.sequential;

import org.jspecify.annotations.NullMarked;
