/** The properties file that configures every node. Immutable; runs on any thread. */
@NullMarked
package dev.millrace.protocol.config;

import org.jspecify.annotations.NullMarked;
