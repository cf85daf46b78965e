/** Translates a Hadoop Streaming command line into a job, on the calling thread. */
@NullMarked
package dev.millrace.cli.streaming;

import org.jspecify.annotations.NullMarked;
