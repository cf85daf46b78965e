package dev.millrace.systemtests.fault;

import java.io.IOException;

/** A step of a fault or of its repair. */
public interface IoAction {
  void run() throws IOException;
}
