/**
 * Analyzes the state that a job's classes can keep, without running them. Any thread may call it.
 * Class names are internal names, such as {@code java/lang/String}, unless stated otherwise.
 */
@NullMarked
package dev.millrace.engine.bytecode;

import org.jspecify.annotations.NullMarked;
