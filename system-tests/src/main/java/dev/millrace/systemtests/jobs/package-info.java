/**
 * The jobs that the harness submits. They run in executors and use only the public job API and the
 * JDK.
 */
@NullMarked
package dev.millrace.systemtests.jobs;

import org.jspecify.annotations.NullMarked;
