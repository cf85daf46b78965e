package dev.millrace.table;

/** Looks paths up over connections that the log does not share. Any call may block for ever. */
public interface PathProbe extends AutoCloseable {
  /** After an output's URI, asks whether the directory that holds it is on a writable mount. */
  String WRITE_SUFFIX = "/.write-probe";

  /**
   * Returns whether this process could continue a job that uses {@code uri}. A refusal counts as
   * reachable, because this process may lack the rights of the job's user.
   */
  boolean isReachable(String uri);

  @Override
  void close();
}
