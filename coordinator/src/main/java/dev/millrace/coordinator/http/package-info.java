/**
 * The HTTP API, authentication of clients, metrics and the web UI. Each request runs on its own
 * virtual thread and blocks on the coordinator's facade.
 */
@NullMarked
package dev.millrace.coordinator.http;

import org.jspecify.annotations.NullMarked;
