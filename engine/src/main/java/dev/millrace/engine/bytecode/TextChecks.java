package dev.millrace.engine.bytecode;

import dev.millrace.api.Text;
import dev.millrace.api.internal.Utf8;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Called by the code of {@link TextCheckRewriter}. Fails a job in which a comparison or a lookup
 * misses only because one side is a {@code Text} and the other a {@code String}. It changes no
 * result.
 */
public final class TextChecks {
  /** The number of call site indexes. Sites that share one only sample each other's lookups. */
  static final int SITE_COUNT = 1 << 14;

  /** A site is checked at each of this many lookups with the right type, and then at each 256th. */
  private static final int ALWAYS_CHECKED_COUNT = 4096;

  /** The site of all method references, which is never sampled. */
  private static final int NO_SITE = -1;

  /** Races between threads only change which lookups are sampled. */
  private static final int[] MATCHED_LOOKUP_COUNTS = new int[SITE_COUNT];

  /** An Error, so that neither {@code catch (Exception e)} nor --max-bad-records hides it. */
  private static final class TextComparedWithString extends Error {
    private static final long serialVersionUID = 1;

    TextComparedWithString(Object value) {
      super(
          "a Text never equals a String, so this comparison or lookup misses "
              + quoteValue(value)
              + "; use text.contentEquals(string), text.toString() or Text.of(string)");
    }
  }

  private TextChecks() {}

  public static void checkComparison(@Nullable Object first, @Nullable Object second) {
    if (areOppositeTypes(first, second) && String.valueOf(first).equals(String.valueOf(second))) {
      throw new TextComparedWithString(String.valueOf(first));
    }
  }

  /** Checks a lookup among the elements of a collection or the keys of a map. */
  public static void checkLookup(@Nullable Object container, @Nullable Object key, int site) {
    if (key instanceof Text || key instanceof String) {
      int count = ++MATCHED_LOOKUP_COUNTS[site];
      if (count <= ALWAYS_CHECKED_COUNT || (count & 0xff) == 0) {
        inspectLookup(container, key, site);
      }
    }
  }

  public static void checkValueLookup(@Nullable Object map, @Nullable Object value, int site) {
    if (map instanceof Map<?, ?> entries && isStandard(entries)) {
      checkLookup(entries.values(), value, site);
    }
  }

  /** Checks {@code containsAll}, {@code removeAll} and {@code retainAll}. */
  public static void checkBulkLookup(@Nullable Object container, @Nullable Object keys, int site) {
    if (container instanceof Collection<?> elements
        && keys instanceof Collection<?> keyElements
        && areOppositeTypes(findFirstElement(elements), findFirstElement(keyElements))) {
      keyElements.forEach(key -> inspectLookup(container, key, site));
    }
  }

  // The targets of method references, such as blocklist::contains.

  public static boolean contains(Collection<?> collection, Object key) {
    inspectLookup(collection, key, NO_SITE);
    return collection.contains(key);
  }

  public static boolean containsKey(Map<?, ?> map, Object key) {
    inspectLookup(map, key, NO_SITE);
    return map.containsKey(key);
  }

  public static @Nullable Object get(Map<?, ?> map, Object key) {
    inspectLookup(map, key, NO_SITE);
    return map.get(key);
  }

  public static boolean equals(Object first, Object second) {
    checkComparison(first, second);
    return first.equals(second);
  }

  private static void inspectLookup(@Nullable Object container, @Nullable Object key, int site) {
    Collection<?> elements =
        switch (container) {
          case Collection<?> collection -> collection;
          case Map<?, ?> map when isStandard(map) -> map.keySet();
          case null, default -> null;
        };
    if (elements == null || key == null || !areOppositeTypes(findFirstElement(elements), key)) {
      return;
    }
    if (site != NO_SITE) {
      MATCHED_LOOKUP_COUNTS[site] = 0;
    }
    if (containsSafely(elements, key instanceof Text ? key.toString() : toText(key))
        && !containsSafely(elements, key)) {
      throw new TextComparedWithString(key);
    }
  }

  private static boolean areOppositeTypes(@Nullable Object first, @Nullable Object second) {
    return (first instanceof Text && second instanceof String)
        || (first instanceof String && second instanceof Text);
  }

  /** Reading the job's own collection classes could have side effects. */
  private static boolean isStandard(Object container) {
    String name = container.getClass().getName();
    return name.startsWith("java.") || name.startsWith("com.google.") || name.startsWith("kotlin.");
  }

  private static @Nullable Object findFirstElement(Collection<?> elements) {
    try {
      Iterator<?> iterator = isStandard(elements) ? elements.iterator() : null;
      return iterator != null && iterator.hasNext() ? iterator.next() : null;
    } catch (RuntimeException _) {
      return null; // Another thread of the job is changing it.
    }
  }

  private static boolean containsSafely(Collection<?> elements, @Nullable Object key) {
    try {
      return key != null && elements.contains(key);
    } catch (ClassCastException _) {
      return false; // A sorted collection of the other type.
    }
  }

  private static @Nullable Text toText(Object string) {
    try {
      return Text.of(string.toString());
    } catch (IllegalArgumentException _) {
      return null; // No Text holds an unpaired surrogate.
    }
  }

  private static String quoteValue(Object value) {
    byte[] bytes = Objects.requireNonNull(toText(value)).toByteArray();
    return Utf8.quoteExcerpt(bytes, 0, bytes.length);
  }
}
