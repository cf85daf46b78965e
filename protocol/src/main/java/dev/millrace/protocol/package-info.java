/** Values that all nodes must compute or parse identically. Stateless; runs on any thread. */
@NullMarked
package dev.millrace.protocol;

import org.jspecify.annotations.NullMarked;
