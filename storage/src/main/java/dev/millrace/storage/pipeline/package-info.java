/**
 * The graph of a pipeline and the layout of its stages' files, which the client, the coordinator
 * and the engine share. All classes are immutable.
 */
@NullMarked
package dev.millrace.storage.pipeline;

import org.jspecify.annotations.NullMarked;
