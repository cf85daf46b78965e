package dev.millrace.table.catalog;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code iceberg:CATALOG.NAMESPACE.TABLE[@SNAPSHOT_ID]}.
 *
 * @param names the levels of the namespace, and then the table's name
 */
public record TableUri(String catalog, List<String> names, @Nullable Long snapshotId) {
  private static final String PREFIX = "iceberg:";

  public static boolean isTable(String uri) {
    return uri.startsWith(PREFIX);
  }

  /** Throws IllegalArgumentException, with a message for the user, if {@code uri} is malformed. */
  public static TableUri parse(String uri) {
    Matcher parts =
        Pattern.compile(
                PREFIX
                    + "([\\w-]+)\\.([^.@/\\p{Cntrl}]+(?:\\.[^.@/\\p{Cntrl}]+){1,15})(?:@(-?\\d+))?")
            .matcher(uri);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          uri + " does not have the form iceberg:CATALOG.NAMESPACE.TABLE[@SNAPSHOT_ID]");
    }
    return new TableUri(
        parts.group(1),
        List.of(parts.group(2).split("\\.", -1)),
        parts.group(3) == null ? null : Long.valueOf(parts.group(3)));
  }

  /** Returns the table's name, without the snapshot. */
  @Override
  public String toString() {
    return catalog + "." + String.join(".", names);
  }
}
