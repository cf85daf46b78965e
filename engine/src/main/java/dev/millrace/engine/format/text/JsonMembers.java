package dev.millrace.engine.format.text;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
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

  /** The latest name at each member position. Objects of one file mostly repeat their order. */
  private CachedName[] cachedNames = {};

  /** A name, whose two words identify it if it has at most 16 bytes, and its column or -1. */
  @SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
  private record CachedName(byte[] bytes, long firstWord, long lastWord, int columnIndex) {}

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
            _ ->
                normalizedNames.indexOf(
                    ColumnNames.normalizeName(
                        TextAccess.wrapJsonValue(bytes, nameRange).toString())));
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
