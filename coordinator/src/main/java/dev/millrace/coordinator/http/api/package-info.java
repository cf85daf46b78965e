/**
 * The immutable request bodies, errors and JSON mapping that the HTTP server and its clients share.
 * Thread-safe.
 */
@NullMarked
package dev.millrace.coordinator.http.api;

import org.jspecify.annotations.NullMarked;
