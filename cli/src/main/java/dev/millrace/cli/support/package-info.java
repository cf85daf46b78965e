/**
 * What commands share: exit codes, option converters, text output, process control and temporary
 * files. Everything runs on the caller's thread, except one shutdown hook.
 */
@NullMarked
package dev.millrace.cli.support;

import org.jspecify.annotations.NullMarked;
