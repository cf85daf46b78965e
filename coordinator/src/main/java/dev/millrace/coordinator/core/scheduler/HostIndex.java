package dev.millrace.coordinator.core.scheduler;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Ordered sets of elements by host. */
final class HostIndex<T> {
  private final Map<String, SequencedSet<T>> elementsByHost = new HashMap<>();
  private final SequencedSet<String> hosts = new LinkedHashSet<>();

  /** Returns the hosts that have an element. The caller may reorder them. */
  SequencedSet<String> getHosts() {
    return hosts;
  }

  /** Returns a host's elements. The caller may reorder them. */
  SequencedSet<T> getElements(String host) {
    return elementsByHost.getOrDefault(host, Collections.emptySortedSet());
  }

  void addElement(String host, T element, boolean first) {
    SequencedSet<T> elements = elementsByHost.computeIfAbsent(host, _ -> new LinkedHashSet<>());
    if (first) {
      elements.addFirst(element);
    } else {
      elements.add(element);
    }
    hosts.add(host);
  }

  void removeElement(String host, T element) {
    SequencedSet<T> elements = elementsByHost.get(host);
    if (elements != null && elements.remove(element) && elements.isEmpty()) {
      elementsByHost.remove(host);
      hosts.remove(host);
    }
  }

  void setMembership(String host, T element, boolean member) {
    if (member) {
      addElement(host, element, false);
    } else {
      removeElement(host, element);
    }
  }
}
