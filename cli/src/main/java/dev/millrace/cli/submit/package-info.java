/** Describes a job, submits it and follows it to its end, on the main thread. */
@NullMarked
package dev.millrace.cli.submit;

import org.jspecify.annotations.NullMarked;
