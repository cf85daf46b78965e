/** Starts one real HDFS daemon in this process. The main thread configures it and then waits. */
@NullMarked
package dev.millrace.localhdfs;

import org.jspecify.annotations.NullMarked;
