package dev.millrace.storage;

import java.util.List;

/**
 * Which replicas storage should use. They affect speed only.
 *
 * @param writeHosts where new files should be stored; empty for anywhere
 * @param avoidedReadHosts hosts to read from only if the other replicas are slow or fail
 */
public record HostPreferences(List<String> writeHosts, List<String> avoidedReadHosts) {
  public static final HostPreferences NONE = new HostPreferences(List.of(), List.of());
}
