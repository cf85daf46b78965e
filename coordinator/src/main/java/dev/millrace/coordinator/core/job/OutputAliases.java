package dev.millrace.coordinator.core.job;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds overlapping outputs whose URIs differ, because a NameNode has several names, or a Router or
 * a bind mount gives a directory a second path. Only storage can tell: the name of a staging
 * directory is unique, so it is visible along the other URI only if both lead to the same tree.
 */
final class OutputAliases {
  private OutputAliases() {}

  /**
   * Returns the URIs that {@code stagingUri}, which is beside {@code outputUri}, would have if that
   * output overlapped {@code otherUri}. The outer output must have the same name in both, or be the
   * table of the partition {@code outputUri}.
   */
  static List<String> listStagingAliases(String outputUri, String stagingUri, String otherUri) {
    List<String> output = List.of(outputUri.split("/", -1));
    List<String> other = List.of(otherUri.split("/", -1));
    int firstNameIndex = 3; // After the scheme, the text between two slashes, and the authority.
    if (!output.getFirst().equals(other.getFirst())) {
      return List.of();
    }
    String stagingName = stagingUri.substring(stagingUri.lastIndexOf('/') + 1);
    List<String> aliases = new ArrayList<>();
    for (int index = firstNameIndex; index < other.size(); index++) {
      if (other.get(index).equals(output.getLast())) {
        aliases.add(String.join("/", other.subList(0, index)) + "/" + stagingName);
      }
    }
    for (int index = firstNameIndex; index < output.size() - 1; index++) {
      if (output.get(index).equals(other.getLast()) || output.get(index + 1).contains("=")) {
        List<String> names = new ArrayList<>(other);
        names.addAll(output.subList(index + 1, output.size() - 1));
        aliases.add(String.join("/", names) + "/" + stagingName);
      }
    }
    return aliases;
  }
}
