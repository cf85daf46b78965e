/** Commands for a running cluster's workers, tokens and web UI. They run on the main thread. */
@NullMarked
package dev.millrace.cli.admin;

import org.jspecify.annotations.NullMarked;
