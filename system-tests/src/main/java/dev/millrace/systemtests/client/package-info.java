/** The product as a user reaches it: the command line and the HTTP API. Any thread may call it. */
@NullMarked
package dev.millrace.systemtests.client;

import org.jspecify.annotations.NullMarked;
