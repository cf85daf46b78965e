/** The immutable inputs and outputs of the state machine. Any thread may create or read them. */
@NullMarked
package dev.millrace.coordinator.core.event;

import org.jspecify.annotations.NullMarked;
