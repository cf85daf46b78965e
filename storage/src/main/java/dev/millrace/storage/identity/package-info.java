/**
 * Acts with another user's rights on this machine. It needs Linux on a 64-bit processor. Any thread
 * may call.
 */
@NullMarked
package dev.millrace.storage.identity;

import org.jspecify.annotations.NullMarked;
