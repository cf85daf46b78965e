package dev.millrace.cli.client;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param urls of all coordinators, or of at least one live one
 * @param certificateFile the certificate to pin; null to use the JDK's trust store
 */
public record ClusterAddress(List<URI> urls, String token, @Nullable Path certificateFile) {
  @Override
  public String toString() {
    return urls.stream().map(URI::toString).collect(Collectors.joining(", "));
  }
}
