/** {@code file:} storage on a POSIX file system or a shared mount. Any thread may call. */
@NullMarked
package dev.millrace.storage.file;

import org.jspecify.annotations.NullMarked;
