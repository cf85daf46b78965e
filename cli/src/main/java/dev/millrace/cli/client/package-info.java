/**
 * The client of the HTTP API, with leader discovery and retries. Calls block the caller's thread,
 * and a client may be shared between threads.
 */
@NullMarked
package dev.millrace.cli.client;

import org.jspecify.annotations.NullMarked;
