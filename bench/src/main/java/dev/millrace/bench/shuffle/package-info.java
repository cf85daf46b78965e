/**
 * Compares ways to encrypt the shuffle. The main thread is the client, and one thread serves it.
 */
@NullMarked
package dev.millrace.bench.shuffle;

import org.jspecify.annotations.NullMarked;
