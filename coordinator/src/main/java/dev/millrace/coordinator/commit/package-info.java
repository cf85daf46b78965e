/**
 * The coordinator's storage I/O for jobs: planning, artifacts, assembling and publishing output.
 *
 * <p>Every operation is a blocking, idempotent sequence of storage calls that stays safe while a
 * deposed leader still runs an earlier one. The server runs them on its storage threads.
 */
@NullMarked
package dev.millrace.coordinator.commit;

import org.jspecify.annotations.NullMarked;
