/**
 * The cluster secret and certificate: generation, loading and key derivation. Runs on any thread.
 */
@NullMarked
package dev.millrace.protocol.security;

import org.jspecify.annotations.NullMarked;
