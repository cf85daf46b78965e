/**
 * Authenticated connections that carry length-prefixed protobuf messages. The caller's thread
 * receives; each connection has one more thread that sends.
 */
@NullMarked
package dev.millrace.protocol.transport;

import org.jspecify.annotations.NullMarked;
