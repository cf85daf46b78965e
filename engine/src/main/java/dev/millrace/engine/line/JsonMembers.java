package dev.millrace.engine.line;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.JsonObject;
import dev.millrace.engine.table.ColumnNames;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes the members of JSON objects to the columns whose names they match. */
final class JsonMembers {
  /** Members at later positions are matched without the cache. */
  private static final int MAX_CACHED_MEMBER_COUNT = 1024;

  private final JsonColumn[] columns;
  private final List<String> normalizedNames;

  /** For each column, the number of the last object that had its member. */
  private final long[] assignmentNumbers;

  private long objectCount;

  private final Map<String, Integer> indexesByName = new HashMap<>();

  // The latest name at each member position, and its column's index or -1. Objects of one file
  // mostly repeat their names in order.
  private byte[][] cachedNames = {};
  private int[] cachedIndexes = {};

  JsonMembers(List<JsonColumn> columns) {
    this.columns = columns.toArray(new JsonColumn[0]);
    normalizedNames =
        columns.stream().map(column -> ColumnNames.normalizeName(column.getName())).toList();
    assignmentNumbers = new long[columns.size()];
  }

  void assignMembers(byte[] bytes, JsonObject object, boolean isValidUtf8) {
    objectCount++;
    for (int memberIndex = 0; memberIndex < object.getMemberCount(); memberIndex++) {
      int index = findColumnIndex(bytes, object.getNameRange(memberIndex), memberIndex);
      if (index >= 0) {
        if (assignmentNumbers[index] == objectCount) {
          throw columns[index].createValueError("more than one JSON member matches it");
        }
        assignmentNumbers[index] = objectCount;
        columns[index].setValue(bytes, object.getValueRange(memberIndex), isValidUtf8);
      }
    }
    for (int index = 0; index < columns.length; index++) {
      if (assignmentNumbers[index] != objectCount) {
        columns[index].setAbsent();
      }
    }
  }

  private int findColumnIndex(byte[] bytes, long nameRange, int memberIndex) {
    if (memberIndex < cachedNames.length) {
      byte[] name = cachedNames[memberIndex];
      if (Arrays.equals(
          bytes,
          ByteRange.getStart(nameRange),
          ByteRange.getEnd(nameRange),
          name,
          0,
          name.length)) {
        return cachedIndexes[memberIndex];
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
            _ ->
                normalizedNames.indexOf(
                    ColumnNames.normalizeName(
                        TextAccess.wrapJsonValue(bytes, nameRange).toString())));
    if (indexesByName.size() > MAX_CACHED_MEMBER_COUNT) {
      indexesByName.clear();
    }
    if (memberIndex == cachedNames.length && memberIndex < MAX_CACHED_MEMBER_COUNT) {
      cachedNames = Arrays.copyOf(cachedNames, memberIndex + 1);
      cachedIndexes = Arrays.copyOf(cachedIndexes, memberIndex + 1);
    }
    if (memberIndex < cachedNames.length) {
      cachedNames[memberIndex] = name;
      cachedIndexes[memberIndex] = index;
    }
    return index;
  }
}
