/** The memory budget of one task slot, and the buffers that its consecutive tasks reuse. */
@NullMarked
package dev.millrace.engine.memory;

import org.jspecify.annotations.NullMarked;
