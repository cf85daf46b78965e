/**
 * Polling, gates, file trees and process control. Every class is thread-safe and runs on its
 * caller's thread.
 */
@NullMarked
package dev.millrace.systemtests.support;

import org.jspecify.annotations.NullMarked;
