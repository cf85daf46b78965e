package dev.millrace.storage.hdfs;

/**
 * What a task needs to reach HDFS as its submitter.
 *
 * @param tokens in Hadoop's token storage format, or empty if HDFS needs none
 * @param refreshMillis the time after which a holder asks again, which keeps the tokens valid
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes are only passed on.
public record TaskCredentials(byte[] tokens, long refreshMillis) {}
