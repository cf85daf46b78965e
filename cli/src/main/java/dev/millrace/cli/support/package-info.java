/**
 * Exit codes, errors, option converters and text output that commands share. No class here starts a
 * thread.
 */
@NullMarked
package dev.millrace.cli.support;

import org.jspecify.annotations.NullMarked;
