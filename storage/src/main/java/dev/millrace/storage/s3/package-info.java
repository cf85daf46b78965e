/**
 * The store for {@code s3:}, on the AWS SDK. Only {@code S3Settings} and {@code S3Credentials} may
 * be loaded before a process uses such a path. Requests run on a pool of daemon threads.
 */
@NullMarked
package dev.millrace.storage.s3;

import org.jspecify.annotations.NullMarked;
