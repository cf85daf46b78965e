package dev.millrace.engine.format.text;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.JsonObject;
import dev.millrace.engine.table.ColumnNames;
import dev.millrace.engine.table.Field;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Passes the members of JSON objects to the columns whose names they match. */
final class JsonMembers {
  /** Members at later positions are matched without the cache. */
  private static final int MAX_CACHED_MEMBER_COUNT = 1024;

  private final JsonColumn[] columns;
  private final List<String> names;
  private final List<String> normalizedNames;
  private final Set<String> shadowedNames;

  /** For each column, the number of the last object that had its member. */
  private final long[] assignmentNumbers;

  private long objectCount;

  private final Map<String, Integer> indexesByName = new HashMap<>();

  /** The latest name at each member position. Objects of one file mostly repeat their order. */
  private CachedName[] cachedNames = {};

  /** A name, whose two words identify it if it has at most 16 bytes, and its column or -1. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
  private record CachedName(byte[] bytes, long firstWord, long lastWord, int columnIndex) {}

  JsonMembers(List<JsonColumn> columns, Set<String> shadowedNames) {
    this.shadowedNames = shadowedNames;
    this.columns = columns.toArray(new JsonColumn[0]);
    names = columns.stream().map(JsonColumn::getName).toList();
    normalizedNames = names.stream().map(ColumnNames::normalizeName).toList();
    assignmentNumbers = new long[columns.size()];
  }

  /** Returns the members in {@code sample} that match a field whose exact name is beside them. */
  static Set<String> findShadowedNames(FirstRows sample, List<Field> fields) {
    Set<List<String>> nameLists = new HashSet<>();
    Set<String> shadowedNames = new HashSet<>();
    for (int start : sample.listLineStarts(0, Integer.MAX_VALUE)) {
      byte[] line = sample.copyLine(start);
      try {
        nameLists.add(listNames(line, JsonObject.parse(line, 0, line.length)));
      } catch (IllegalArgumentException _) {
        // The split that owns the line reports it as a bad record.
      }
    }
    for (Field field : fields) {
      String normalizedName = ColumnNames.normalizeName(field.name());
      nameLists.stream()
          .filter(names -> names.contains(field.name()))
          .flatMap(List::stream)
          .filter(name -> ColumnNames.normalizeName(name).equals(normalizedName))
          .forEach(shadowedNames::add);
    }
    return shadowedNames;
  }

  void assignMembers(byte[] bytes, JsonObject object, boolean isValidUtf8) {
    objectCount++;
    for (int memberIndex = 0; memberIndex < object.getMemberCount(); memberIndex++) {
      int index = findColumnIndex(bytes, object.getNameRange(memberIndex), memberIndex);
      if (index >= 0) {
        int valueIndex =
            assignmentNumbers[index] == objectCount
                ? findExactMember(bytes, object, columns[index])
                : memberIndex;
        assignmentNumbers[index] = objectCount;
        columns[index].setValue(bytes, object.getValueRange(valueIndex), isValidUtf8);
      }
    }
    for (int index = 0; index < columns.length; index++) {
      if (assignmentNumbers[index] != objectCount) {
        columns[index].setAbsent();
      }
    }
  }

  /** Decides between several members that match {@code column}. */
  private static int findExactMember(byte[] bytes, JsonObject object, JsonColumn column) {
    List<String> memberNames = listNames(bytes, object);
    int index = memberNames.indexOf(column.getName());
    if (index < 0 || index != memberNames.lastIndexOf(column.getName())) {
      throw column.createValueError("more than one JSON member matches it");
    }
    return index;
  }

  private static List<String> listNames(byte[] bytes, JsonObject object) {
    return IntStream.range(0, object.getMemberCount())
        .mapToObj(index -> TextAccess.wrapJsonValue(bytes, object.getNameRange(index)).toString())
        .toList();
  }

  private int findColumnIndex(String name) {
    return names.contains(name) || shadowedNames.contains(name)
        ? names.indexOf(name)
        : normalizedNames.indexOf(ColumnNames.normalizeName(name));
  }

  private int findColumnIndex(byte[] bytes, long nameRange, int memberIndex) {
    int start = ByteRange.getStart(nameRange);
    int length = ByteRange.getEnd(nameRange) - start;
    if (memberIndex < cachedNames.length) {
      CachedName name = cachedNames[memberIndex];
      if (name.bytes.length == length
          && name.firstWord == readFirstWord(bytes, start, length)
          && name.lastWord == readLastWord(bytes, start, length)
          && (length <= 2 * Long.BYTES
              || Arrays.equals(bytes, start, start + length, name.bytes, 0, length))) {
        return name.columnIndex;
      }
    }
    return matchName(bytes, nameRange, memberIndex);
  }

  private int matchName(byte[] bytes, long nameRange, int memberIndex) {
    byte[] name =
        Arrays.copyOfRange(bytes, ByteRange.getStart(nameRange), ByteRange.getEnd(nameRange));
    int index =
        indexesByName.computeIfAbsent(
            new String(name, StandardCharsets.ISO_8859_1),
            _ -> findColumnIndex(TextAccess.wrapJsonValue(bytes, nameRange).toString()));
    if (indexesByName.size() > MAX_CACHED_MEMBER_COUNT) {
      indexesByName.clear();
    }
    if (memberIndex == cachedNames.length && memberIndex < MAX_CACHED_MEMBER_COUNT) {
      cachedNames = Arrays.copyOf(cachedNames, memberIndex + 1);
    }
    if (memberIndex < cachedNames.length) {
      cachedNames[memberIndex] =
          new CachedName(
              name, readFirstWord(name, 0, name.length), readLastWord(name, 0, name.length), index);
    }
    return index;
  }

  private static long readFirstWord(byte[] bytes, int start, int length) {
    long word = Bytes.readPaddedWord(bytes, start);
    return length >= Long.BYTES ? word : word & ((1L << (Byte.SIZE * length)) - 1);
  }

  private static long readLastWord(byte[] bytes, int start, int length) {
    return length > Long.BYTES ? Bytes.readWord(bytes, start + length - Long.BYTES) : 0;
  }
}
