package dev.millrace.table.catalog;

import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.DeleteReference;
import dev.millrace.protocol.message.FieldDefinition;
import dev.millrace.protocol.message.InputRange;
import dev.millrace.protocol.message.TableFileMetadata;
import dev.millrace.protocol.security.Digests;
import dev.millrace.storage.DeleteFile;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.TableField;
import dev.millrace.storage.TableFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Converts table files to messages, which refer to their schemas by a hash, and back. */
public final class TableMessages {
  @SuppressWarnings("IdentityHashMapUsage") // The files of a table share one list.
  private final Map<List<TableField>, Long> keysBySchema = new IdentityHashMap<>();

  private final Map<Long, FieldDefinition> schemasByKey = new TreeMap<>();

  /** Returns the schemas of the files that this object has converted. */
  public Map<Long, FieldDefinition> getSchemas() {
    return schemasByKey;
  }

  public TableFileMetadata toMessage(TableFile file) {
    var message =
        TableFileMetadata.newBuilder()
            .setSchemaKey(keysBySchema.computeIfAbsent(file.schema(), this::addSchema));
    file.partitionValues()
        .forEach(
            (id, value) ->
                value.ifPresentOrElse(
                    text -> message.putPartitionValues(id, text),
                    () -> message.addNullPartitionIds(id)));
    for (DeleteFile delete : file.deleteFiles()) {
      var reference =
          DeleteReference.newBuilder()
              .setUri(delete.file().path().toString())
              .setFileId(delete.file().fileId())
              .setFileLength(delete.file().length())
              .setModificationTimeNanos(delete.file().modificationTimeNanos());
      message.addDeleteFiles(
          switch (delete) {
            case DeleteFile.Positions(_, String location) ->
                reference.setDataFileLocation(location);
            case DeleteFile.Vector(_, long offset, long length) ->
                reference.setContentOffset(offset).setContentBytes(length);
            case DeleteFile.Equality(_, List<Integer> ids) -> reference.addAllFieldIds(ids);
          });
    }
    return message.build();
  }

  /** Returns the ranges of a split for its task, which lacks the plan's schemas. */
  public static List<InputRange> addSchemas(List<InputRange> ranges, JobPlan plan) {
    if (plan.getTableSchemasCount() == 0) {
      return ranges;
    }
    Set<Long> sentKeys = new HashSet<>();
    List<InputRange> result = new ArrayList<>();
    for (InputRange range : ranges) {
      InputRange.Builder sent = range.toBuilder();
      long key = range.getTableFile().getSchemaKey();
      if (range.hasTableFile() && sentKeys.add(key)) {
        sent.getTableFileBuilder().setSchema(plan.getTableSchemasOrThrow(key));
      }
      result.add(sent.build());
    }
    return result;
  }

  /** Converts a split's files in order, and collects their {@code schemas}. */
  public static TableFile toFile(TableFileMetadata message, Map<Long, List<TableField>> schemas) {
    if (message.hasSchema()) {
      schemas.put(message.getSchemaKey(), toFields(message.getSchema()));
    }
    Map<Integer, Optional<String>> values = new HashMap<>();
    message.getPartitionValuesMap().forEach((id, text) -> values.put(id, Optional.of(text)));
    message.getNullPartitionIdsList().forEach(id -> values.put(id, Optional.empty()));
    return new TableFile(
        Objects.requireNonNull(schemas.get(message.getSchemaKey())),
        values,
        message.getDeleteFilesList().stream().map(TableMessages::toDeleteFile).toList());
  }

  public static FieldDefinition.Builder toParent(List<TableField> children) {
    var parent = FieldDefinition.newBuilder();
    for (TableField field : children) {
      FieldDefinition.Builder child =
          toParent(field.children())
              .setId(field.id())
              .setName(field.name())
              .setType(field.type())
              .addAllMappedNames(field.mappedNames());
      Optional.ofNullable(field.initialDefault()).ifPresent(child::setInitialDefault);
      parent.addChildren(child);
    }
    return parent;
  }

  static List<TableField> toFields(FieldDefinition parent) {
    return parent.getChildrenList().stream()
        .map(
            field ->
                new TableField(
                    field.getId(),
                    field.getName(),
                    field.getType(),
                    field.hasInitialDefault() ? field.getInitialDefault() : null,
                    field.getMappedNamesList(),
                    toFields(field)))
        .toList();
  }

  private long addSchema(List<TableField> fields) {
    FieldDefinition schema = toParent(fields).build();
    long key = ByteBuffer.wrap(Digests.createSha256().digest(schema.toByteArray())).getLong();
    schemasByKey.put(key, schema);
    return key;
  }

  private static DeleteFile toDeleteFile(DeleteReference delete) {
    var file =
        new InputFile(
            StoragePath.parse(delete.getUri()),
            delete.getFileId(),
            delete.getFileLength(),
            delete.getModificationTimeNanos());
    if (delete.hasContentBytes()) {
      return new DeleteFile.Vector(file, delete.getContentOffset(), delete.getContentBytes());
    }
    return delete.getFieldIdsCount() > 0
        ? new DeleteFile.Equality(file, delete.getFieldIdsList())
        : new DeleteFile.Positions(file, delete.getDataFileLocation());
  }
}
