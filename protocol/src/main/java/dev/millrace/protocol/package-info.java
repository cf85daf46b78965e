/** Values that coordinators and workers must compute identically. Stateless; runs on any thread. */
@NullMarked
package dev.millrace.protocol;

import org.jspecify.annotations.NullMarked;
