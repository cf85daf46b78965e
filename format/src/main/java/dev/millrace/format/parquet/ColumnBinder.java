package dev.millrace.format.parquet;

import dev.millrace.format.encoding.DataType.Kind;
import dev.millrace.format.filter.ColumnType;
import dev.millrace.format.filter.Condition;
import dev.millrace.format.filter.InputFilter;
import dev.millrace.format.parquet.GroupColumn.Shape;
import dev.millrace.format.text.JsonColumn;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.ColumnNames;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.SchemaException;
import dev.millrace.storage.TableField;
import dev.millrace.storage.TableFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Matches fields with a file's schema, or with its table's, and collects the leaves that they need.
 * One {@link ColumnCursor} then reads those.
 */
final class ColumnBinder {
  /** The type of a table's field that matches any leaf. */
  static final String ANY_TYPE = "";

  /** The children of a map's entry have these meanings by position, whatever their stored names. */
  private static final List<String> ENTRY_NAMES = List.of("key", "value");

  final ParquetFile file;
  final PageDecompressor decompressor = new PageDecompressor();

  private final @Nullable TableMapping table;
  private final boolean reusesBuffers;

  /** Whether a leaf has its stored type, whatever the kind of its field. */
  private final boolean isForPredicate;

  private final TreeMap<Integer, LeafReader> readersByLeafIndex = new TreeMap<>();
  private final List<GroupColumn> groups = new ArrayList<>();
  private final List<SchemaNode> mapEntries = new ArrayList<>();
  private final Map<SchemaNode, TableField> tableFields = new HashMap<>();
  private final Map<BatchColumn, SchemaNode> leavesByColumn = new HashMap<>();
  private final Map<BatchColumn, ColumnType> typesByColumn = new HashMap<>();

  private ColumnBinder(
      ParquetFile file, @Nullable TableFile table, boolean reusesBuffers, boolean isForPredicate)
      throws SchemaException {
    this.file = file;
    this.reusesBuffers = reusesBuffers;
    this.isForPredicate = isForPredicate;
    this.table = table == null || !file.hasRows() ? null : new TableMapping(file, table);
    if (table != null) {
      tableFields.put(
          file.schema, new TableField(-1, "", "struct", null, List.of(), table.schema()));
    }
  }

  static ColumnBinder forJob(ParquetFile file, boolean reusesBuffers) throws SchemaException {
    return new ColumnBinder(file, file.input.tableFile(), reusesBuffers, false);
  }

  static ColumnBinder forPredicate(ParquetFile file) throws SchemaException {
    return new ColumnBinder(file, file.input.tableFile(), true, true);
  }

  static ColumnBinder forTable(ParquetFile file, TableFile table) throws SchemaException {
    return new ColumnBinder(file, table, true, false);
  }

  /** Returns the columns of top-level {@code fields}. */
  List<BatchColumn> bindFields(List<Field> fields) throws SchemaException {
    return bindMembers(fields, file.schema);
  }

  Condition bindPredicate(InputFilter filter) throws SchemaException {
    return filter.bindFile(
        file.input, bindFields(filter.getFields()), this::getType, file.nullDirectory);
  }

  /** Returns the readers of the bound leaves, in the schema's order. */
  List<LeafReader> getReaders() {
    return List.copyOf(readersByLeafIndex.values());
  }

  List<GroupColumn> getGroups() {
    return groups;
  }

  /** Returns the leaf that a column reads, or null for a group or a constant. */
  @Nullable SchemaNode findLeaf(BatchColumn column) {
    return leavesByColumn.get(column);
  }

  ColumnType getType(BatchColumn column) {
    return typesByColumn.getOrDefault(column, ColumnType.of(ColumnType.Kind.UNTYPED));
  }

  LeafReader createReader(SchemaNode leaf) {
    return new LeafReader(
        leaf, new ChunkReader(file.content, decompressor, file.input.path().isS3()), reusesBuffers);
  }

  BatchColumn createColumn(String name, LeafReader reader) {
    BatchColumn column = LeafColumns.createColumn(name, reader);
    if (column instanceof TemporalColumn temporal) {
      temporal.applyCalendar(file.calendar);
    }
    TableField tableField = tableFields.get(reader.leaf);
    if (tableField != null) {
      TableMapping.promoteColumn(tableField, column);
    }
    return isForPredicate && column instanceof BinaryColumn
        ? PredicateColumns.createStrings(name, reader)
        : column;
  }

  private List<BatchColumn> bindMembers(List<Field> fields, SchemaNode group)
      throws SchemaException {
    List<String> names = listNames(group);
    if (mapEntries.contains(group)
        && names.size() == ENTRY_NAMES.size()
        && fields.stream().map(Field::name).allMatch(ENTRY_NAMES::contains)) {
      names = ENTRY_NAMES;
    }
    boolean hasDirectories = group.path.isEmpty() && table == null;
    return new ColumnNames(file.input.path(), names, hasDirectories, file.nullDirectory)
        .bindColumns(
            fields, (field, index) -> bindMember(field, group, index), JsonColumn::parseIfNested);
  }

  private List<String> listNames(SchemaNode group) {
    TableField struct = tableFields.get(group);
    return struct == null
        ? group.children.stream().map(SchemaNode::getName).toList()
        : struct.children().stream().map(TableField::name).toList();
  }

  /** Binds the member with an index in the result of {@link #listNames}. */
  private BatchColumn bindMember(Field field, SchemaNode group, int index) throws SchemaException {
    TableField struct = tableFields.get(group);
    SchemaNode node;
    if (table == null || struct == null) {
      node = group.children.get(index);
    } else {
      TableField member = struct.children().get(index);
      node = mapEntries.contains(group) ? group.children.get(index) : table.findNode(member, group);
      if (node == null) {
        BatchColumn constant = table.createConstant(field.name(), member);
        checkType(
            constant.isNull(0) || field.children().isEmpty(), field, member.name(), member.type());
        typesByColumn.put(constant, ColumnType.of(TableMapping.getKind(member)));
        return constant;
      }
      tableFields.put(node, member);
    }
    return node.isRepeated() ? bindList(field, node, node, node, false) : bindValue(field, node);
  }

  /** Binds one occurrence of {@code node}, even if it is repeated. */
  private BatchColumn bindValue(Field field, SchemaNode node) throws SchemaException {
    if (node.isLeaf()) {
      return bindLeaf(field, node);
    }
    SchemaNode firstChild = node.children.getFirst();
    if (node.isList() || node.isMap()) {
      return bindList(
          field, node, firstChild, node.isMap() ? firstChild : node.getListElement(), node.isMap());
    }
    checkType(node.isPlainGroup(), field, node.path, node.describeType());
    checkTableType(node, mapEntries.contains(node) ? "map" : "struct");
    List<BatchColumn> children = new ArrayList<>();
    if (field.kind() == Kind.ANY && !isForPredicate) {
      List<String> names = listNames(node);
      for (int index = 0; index < names.size(); index++) {
        children.add(bindMember(Field.of(names.get(index), Kind.ANY), node, index));
      }
    } else if (!isForPredicate || field.kind() == Kind.RECORD) {
      checkType(field.kind() == Kind.RECORD, field, node.path, "a group");
      children = bindMembers(field.children(), node);
    }
    return addGroup(field, Shape.RECORD, children, node);
  }

  private BatchColumn bindList(
      Field field, SchemaNode list, SchemaNode repeated, SchemaNode element, boolean isMap)
      throws SchemaException {
    if (isForPredicate && field.children().isEmpty()) {
      return addGroup(field, Shape.LIST, List.of(), repeated); // Only IS NULL applies.
    }
    boolean isAny = field.kind() == Kind.ANY;
    checkType(isAny || field.kind() == Kind.LIST, field, repeated.path, isMap ? "a map" : "a list");
    checkTableType(list, isMap ? "map" : "list");
    TableField tableField = tableFields.get(list);
    if (tableField != null) {
      tableFields.put(element, isMap ? tableField : tableField.children().getFirst());
      InvalidParquetException.check(!isMap || element.children.size() == 2, "a map has no values");
    }
    if (isMap) {
      mapEntries.add(element);
    }
    BatchColumn child = bindValue(isAny ? field : field.children().getFirst(), element);
    boolean hasTextKeys =
        isMap
            && isAny
            && element.children.size() == 2
            && child.getChild(0) instanceof BinaryColumn keys
            && keys.isString();
    return addGroup(field, hasTextKeys ? Shape.MAP : Shape.LIST, List.of(child), repeated);
  }

  private BatchColumn bindLeaf(Field field, SchemaNode node) throws SchemaException {
    TableField tableField = tableFields.get(node);
    if (tableField != null) {
      TableMapping.annotateLeaf(tableField, node);
    }
    checkType(
        LeafColumns.isAnnotationSupported(node, field.kind()),
        field,
        node.path,
        node.describeType());
    boolean isAlwaysNull = node.getAnnotation().equals("UNKNOWN");
    if (isForPredicate && isAlwaysNull) {
      return new TableConstant(field.name(), ANY_TYPE, null);
    }
    LeafReader reader = getReader(node);
    BatchColumn column = createColumn(field.name(), reader);
    ColumnType type = PredicateColumns.describeColumn(column, reader);
    if (table != null
        && tableField != null
        && !isAlwaysNull
        && !tableField.type().equals(ANY_TYPE)
        && TableMapping.getKind(tableField) != type.kind()) {
      throw table.createTypeError(tableField, node.describeType());
    }
    checkType(
        isAlwaysNull
            || (isForPredicate
                ? field.children().isEmpty()
                : LeafColumns.supportsKind(column, field.kind())),
        field,
        node.path,
        node.describeType());
    leavesByColumn.put(column, node);
    typesByColumn.put(column, type);
    if (column instanceof BinaryColumn && field.kind() != Kind.BYTES) {
      reader.enableUtf8Check();
    }
    if (column instanceof BinaryColumn strings && field.kind() == Kind.TEXT) {
      strings.enableSpellingCheck();
    }
    return column;
  }

  private BatchColumn addGroup(
      Field field, Shape shape, List<BatchColumn> children, SchemaNode node) {
    Map.Entry<Integer, LeafReader> bound = readersByLeafIndex.ceilingEntry(node.firstLeafIndex);
    LeafReader reader =
        bound != null && bound.getKey() < node.firstLeafIndex + node.getLeafCount()
            ? bound.getValue()
            : getReader(node.getFirstLeaf());
    var group = new GroupColumn(field.name(), shape, children, node, reader);
    groups.add(group);
    typesByColumn.put(group, ColumnType.of(ColumnType.Kind.NESTED));
    return group;
  }

  private LeafReader getReader(SchemaNode leaf) {
    return readersByLeafIndex.computeIfAbsent(leaf.firstLeafIndex, _ -> createReader(leaf));
  }

  private void checkTableType(SchemaNode node, String storedType) throws SchemaException {
    TableField tableField = tableFields.get(node);
    if (table != null && tableField != null && !tableField.type().equals(storedType)) {
      throw table.createTypeError(tableField, "a " + storedType);
    }
  }

  private void checkType(boolean matches, Field field, String path, String storedType)
      throws SchemaException {
    if (!matches) {
      throw new SchemaException(
          file.input.path().toString(),
          "its column %s is %s, but %s reads %s as %s"
              .formatted(
                  path,
                  storedType,
                  isForPredicate ? "--where" : "the job",
                  field.name(),
                  field.kind()));
    }
  }
}
