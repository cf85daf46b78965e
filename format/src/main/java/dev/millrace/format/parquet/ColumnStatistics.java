package dev.millrace.format.parquet;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.format.filter.ColumnBounds;
import dev.millrace.format.filter.ColumnType;
import dev.millrace.format.parquet.ParquetFile.Group;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.storage.FileRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Takes from the statistics of a predicate's columns only what the specification guarantees. */
final class ColumnStatistics {
  /** These wrote wrong limits and null counts, for decimals and for Arrow's dictionaries. */
  private static final Pattern UNRELIABLE_WRITER =
      Pattern.compile("parquet-cpp(-arrow)? version [0-5]\\.");

  private static final int MAX_INDEX_BYTES = 16 << 20;

  /** Holds a column's limits as two rows. */
  private record Limits(LeafReader reader, BatchColumn column) {}

  private final ColumnBinder binder;
  private final ParquetFile file;
  private final boolean isReliable;
  private final IdentityHashMap<BatchColumn, Limits> limitsByColumn = new IdentityHashMap<>();

  /** Of the latest row group: for each leaf with an index, its pages by their first rows. */
  private final Map<SchemaNode, NavigableMap<Long, Statistics>> pagesByLeaf = new HashMap<>();

  ColumnStatistics(ColumnBinder binder) {
    this.binder = binder;
    file = binder.file;
    isReliable =
        !UNRELIABLE_WRITER.matcher(String.valueOf(file.metadata.getCreated_by())).lookingAt();
  }

  ColumnBounds getBounds(BatchColumn column, Group group) {
    SchemaNode leaf = binder.findLeaf(column);
    return leaf == null
        ? ColumnBounds.UNKNOWN
        : convertStatistics(
            column, leaf, group.getChunk(leaf).getMeta_data().getStatistics(), group.getRowCount());
  }

  /** Returns the bounds of the page with {@code row}, after {@link #readPageIndexes}. */
  ColumnBounds getPageBounds(BatchColumn column, Group group, long row) {
    SchemaNode leaf = binder.findLeaf(column);
    NavigableMap<Long, Statistics> pages = pagesByLeaf.get(leaf);
    if (leaf == null || pages == null) {
      return getBounds(column, group);
    }
    Map.Entry<Long, Statistics> page = pages.floorEntry(row);
    Long nextStart = pages.higherKey(row);
    long end = nextStart == null ? group.getRowCount() : nextStart;
    return convertStatistics(column, leaf, page.getValue(), end - page.getKey());
  }

  /** Returns the first row of each indexed page in any column, 0, and the number of rows. */
  NavigableSet<Long> readPageIndexes(Group group) throws IOException {
    pagesByLeaf.clear();
    NavigableSet<Long> starts = new TreeSet<>(List.of(0L, group.getRowCount()));
    List<SchemaNode> leaves = new ArrayList<>();
    List<FileRange> ranges = new ArrayList<>();
    for (LeafReader reader : binder.getReaders()) {
      ColumnChunk chunk = group.getChunk(reader.leaf);
      if (reader.leaf.repetitionLevel == 0
          && isIndexRange(chunk.getColumn_index_offset(), chunk.getColumn_index_length())
          && isIndexRange(chunk.getOffset_index_offset(), chunk.getOffset_index_length())) {
        leaves.add(reader.leaf);
        ranges.add(new FileRange(chunk.getColumn_index_offset(), chunk.getColumn_index_length()));
        ranges.add(new FileRange(chunk.getOffset_index_offset(), chunk.getOffset_index_length()));
      }
    }
    if (leaves.isEmpty()) {
      return starts;
    }
    try (InputStream input = file.content.openRanges(ranges)) {
      for (SchemaNode leaf : leaves) {
        byte[] values = input.readNBytes(group.getChunk(leaf).getColumn_index_length());
        byte[] offsets = input.readNBytes(group.getChunk(leaf).getOffset_index_length());
        try {
          pagesByLeaf.put(
              leaf,
              listPages(
                  MetadataParser.parseStructure(new ColumnIndex(), values),
                  MetadataParser.parseStructure(new OffsetIndex(), offsets),
                  group.getRowCount()));
        } catch (InvalidParquetException | IndexOutOfBoundsException _) {
          // The rows are complete without their index.
        }
      }
    }
    pagesByLeaf.values().forEach(pages -> starts.addAll(pages.keySet()));
    return starts;
  }

  private boolean isIndexRange(long offset, int length) {
    return offset > 0
        && length > 0
        && length <= MAX_INDEX_BYTES
        && offset < file.input.length() - length;
  }

  private static NavigableMap<Long, Statistics> listPages(
      ColumnIndex index, OffsetIndex offsets, long rowCount) {
    NavigableMap<Long, Statistics> pages = new TreeMap<>();
    InvalidParquetException.check(
        offsets.getPage_locationsSize() == index.getNull_pagesSize()
            && index.getNull_pagesSize() > 0,
        "the page indexes differ in length");
    for (int page = 0; page < index.getNull_pagesSize(); page++) {
      long start = offsets.getPage_locations().get(page).getFirst_row_index();
      InvalidParquetException.check(
          page == 0 ? start == 0 : (start > pages.lastKey() && start < rowCount),
          "the page index is not ascending");
      var statistics = new Statistics();
      if (!index.getNull_pages().get(page)) {
        statistics.setMin_value(index.getMin_values().get(page));
        statistics.setMax_value(index.getMax_values().get(page));
      }
      if (index.isSetNull_counts()) {
        statistics.setNull_count(index.getNull_counts().get(page));
      }
      if (index.isSetNan_counts()) {
        statistics.setNan_count(index.getNan_counts().get(page));
      }
      pages.put(start, statistics);
    }
    return pages;
  }

  private ColumnBounds convertStatistics(
      BatchColumn column, SchemaNode leaf, @Nullable Statistics statistics, long rowCount) {
    if (statistics == null || !isReliable) {
      return ColumnBounds.UNKNOWN;
    }
    long nullCount = statistics.isSetNull_count() ? statistics.getNull_count() : -1;
    // Writers differ in whether a null record counts as a null of its members.
    boolean lacksNulls =
        leaf.definitionLevel == 0 || (nullCount == 0 && file.schema.children.contains(leaf));
    return new ColumnBounds(
        findLimits(column, leaf, statistics),
        !lacksNulls,
        nullCount != rowCount || leaf.definitionLevel == 0,
        !statistics.isSetNan_count() || statistics.getNan_count() != 0);
  }

  private @Nullable BatchColumn findLimits(
      BatchColumn column, SchemaNode leaf, Statistics statistics) {
    int width =
        switch (leaf.element.getType()) {
          case BOOLEAN -> 1;
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> 0;
        };
    // The deprecated limits are in signed order, and the others mean nothing without an order.
    boolean isCurrent =
        statistics.isSetMin_value() && statistics.isSetMax_value() && hasOrder(leaf);
    boolean isSigned = width > 0 && !PredicateColumns.isUnsigned(leaf);
    byte[] min = isCurrent ? statistics.getMin_value() : isSigned ? statistics.getMin() : null;
    byte[] max = isCurrent ? statistics.getMax_value() : isSigned ? statistics.getMax() : null;
    if (min == null || max == null) {
      return null;
    }
    if (binder.getType(column).kind() == ColumnType.Kind.STRING) {
      if (!statistics.isIs_max_value_exact()) {
        // Some writers cut a long maximum without rounding it up. No UTF-8 has this byte.
        max = Arrays.copyOf(max, max.length + 1);
        max[max.length - 1] = -1;
      }
    } else if (leaf.element.getType() == Type.BYTE_ARRAY) {
      if ((statistics.isSetIs_min_value_exact() && !statistics.isIs_min_value_exact())
          || (statistics.isSetIs_max_value_exact() && !statistics.isIs_max_value_exact())) {
        return null; // A part of a decimal's bytes is no limit.
      }
    } else if (min.length != max.length
        || min.length != (width > 0 ? width : leaf.element.getType_length())) {
      return null;
    }
    Limits limits =
        limitsByColumn.computeIfAbsent(
            column,
            _ -> {
              LeafReader reader = binder.createReader(leaf);
              return new Limits(reader, binder.createColumn(column.getName(), reader));
            });
    LeafReader reader = limits.reader();
    reader.bytes = new byte[min.length + max.length + ChunkReader.PADDING_BYTES];
    ByteBuffer.wrap(reader.bytes).put(min).put(max);
    reader.values[0] = decodeLimit(reader.bytes, 0, min.length, width);
    reader.values[1] = decodeLimit(reader.bytes, min.length, min.length + max.length, width);
    return limits.column();
  }

  private static long decodeLimit(byte[] bytes, int start, int end, int width) {
    int shift = Long.SIZE - width * Byte.SIZE;
    return width == 0 ? ByteRange.of(start, end) : Bytes.readWord(bytes, start) << shift >> shift;
  }

  private boolean hasOrder(SchemaNode leaf) {
    if (file.metadata.getColumn_ordersSize() != file.schema.getLeafCount()
        || leaf.element.getType() == Type.INT96) {
      return false;
    }
    ColumnOrder order = file.metadata.getColumn_orders().get(leaf.firstLeafIndex);
    return order.isSetTYPE_ORDER() || order.isSetIEEE_754_TOTAL_ORDER();
  }
}
