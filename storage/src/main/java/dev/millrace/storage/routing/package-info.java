/** Selects the storage system of each path. Any thread may call. */
@NullMarked
package dev.millrace.storage.routing;

import org.jspecify.annotations.NullMarked;
