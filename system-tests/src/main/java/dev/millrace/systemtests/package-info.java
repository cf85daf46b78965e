/** The commands of the black-box fault harness. They run on the main thread. */
@NullMarked
package dev.millrace.systemtests;

import org.jspecify.annotations.NullMarked;
