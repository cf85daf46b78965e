/** Reads Avro container files with the Avro library, on the thread of the task. */
@NullMarked
package dev.millrace.format.avro;

import org.jspecify.annotations.NullMarked;
