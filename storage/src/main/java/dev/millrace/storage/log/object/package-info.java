/** The coordinator's log on flat keys, fenced without renames. Any thread may call it. */
@NullMarked
package dev.millrace.storage.log.object;

import org.jspecify.annotations.NullMarked;
