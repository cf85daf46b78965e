/**
 * {@code hdfs:} storage. Only this package uses Hadoop, whose classes load with the first {@code
 * hdfs:} path. Any thread may call, and the Hadoop client runs daemon threads of its own.
 */
@NullMarked
package dev.millrace.storage.hdfs;

import org.jspecify.annotations.NullMarked;
