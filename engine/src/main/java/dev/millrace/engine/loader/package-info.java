/** Selects and loads the implementation of a job's program. Any thread may call it. */
@NullMarked
package dev.millrace.engine.loader;

import org.jspecify.annotations.NullMarked;
