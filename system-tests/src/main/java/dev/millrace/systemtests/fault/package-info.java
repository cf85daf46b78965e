/**
 * Faults, and the injector that begins them in a chosen phase of a running job. Each sequence of
 * faults has its own thread.
 */
@NullMarked
package dev.millrace.systemtests.fault;

import org.jspecify.annotations.NullMarked;
