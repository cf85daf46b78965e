package dev.millrace.protocol.transport;

import java.io.Closeable;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/** Closes resources whose failure to close loses no data. */
public final class Closeables {
  private Closeables() {}

  public static void closeQuietly(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(Closeables.class).debug("Cannot close {}", resource, e);
    }
  }
}
