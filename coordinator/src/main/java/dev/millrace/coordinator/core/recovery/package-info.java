/**
 * What happens when an attempt ends or something goes wrong: winners and their verification,
 * retries, failed fetches, lost and returning workers, and the mitigation of slowness.
 */
@NullMarked
package dev.millrace.coordinator.core.recovery;

import org.jspecify.annotations.NullMarked;
