/**
 * Serves map output to reducers. A platform thread accepts, and one virtual thread serves each
 * connection. Pools of platform threads merge files and transfer replicas in storage.
 */
@NullMarked
package dev.millrace.shuffle.server;

import org.jspecify.annotations.NullMarked;
