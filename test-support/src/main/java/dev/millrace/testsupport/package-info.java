/** JUnit extensions for the tests of all modules. */
@NullMarked
package dev.millrace.testsupport;

import org.jspecify.annotations.NullMarked;
