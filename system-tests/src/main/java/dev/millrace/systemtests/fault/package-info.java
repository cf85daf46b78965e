/** Faults, and the injector that aims them at a phase of a running job. One thread injects. */
@NullMarked
package dev.millrace.systemtests.fault;

import org.jspecify.annotations.NullMarked;
