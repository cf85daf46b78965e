/** An S3 server on loopback, and a proxy that injects faults, for tests and benchmarks. */
@NullMarked
package dev.millrace.testsupport.s3;

import org.jspecify.annotations.NullMarked;
