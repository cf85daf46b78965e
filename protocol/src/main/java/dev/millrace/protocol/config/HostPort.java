package dev.millrace.protocol.config;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;

/** An unresolved TCP address. */
public record HostPort(String host, int port) {
  /** Parses {@code host:port}; an IPv6 host is written in brackets. */
  public static HostPort parse(String text) {
    int colonIndex = text.lastIndexOf(':');
    String portText = text.substring(colonIndex + 1);
    if (colonIndex < 1 || !portText.matches("[0-9]{1,5}") || Integer.parseInt(portText) > 65535) {
      throw new IllegalArgumentException("expected HOST:PORT, but got '" + text + "'");
    }
    String host = text.substring(0, colonIndex);
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    }
    return new HostPort(host, Integer.parseInt(portText));
  }

  /** Parses a comma-separated list of addresses. */
  public static List<HostPort> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(item -> parse(item.strip())).toList();
  }

  /** Looks the host up. The result is unresolved if the lookup fails. */
  public InetSocketAddress resolveAddress() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
