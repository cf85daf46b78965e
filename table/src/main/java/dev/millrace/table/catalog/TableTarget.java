package dev.millrace.table.catalog;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.TargetDefinition;
import dev.millrace.storage.TableField;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a task needs to write data files for a table.
 *
 * <p>A file's relative path has a directory for each partition field: {@code NAME} for a null, and
 * otherwise {@code NAME=VALUE}, both URL-encoded. A value is Iceberg's internal one, such as days
 * since 1970, and bytes are hexadecimal. The file is not stored under that path.
 *
 * @param schema empty for a new table, which takes the job's columns and {@code --partition-by}
 * @param requiredIds the fields that cannot be null
 */
public record TableTarget(
    List<TableField> schema, Set<Integer> requiredIds, List<PartitionField> partitionFields) {
  /** It is added only for the tasks. */
  private static final String SETTING = "output.table";

  /** {@code transform} is spelled as in the specification, such as {@code bucket[16]}. */
  public record PartitionField(String name, int sourceId, String transform) {}

  public static Map<String, String> buildTaskSettings(JobPlan plan) {
    return Map.of(
        SETTING,
        Base64.getEncoder().encodeToString(plan.getTableOutput().getTarget().toByteArray()));
  }

  /** Returns empty if the output is a directory. */
  public static Optional<TableTarget> fromSettings(Map<String, String> settings) {
    if (!settings.containsKey(SETTING)) {
      return Optional.empty();
    }
    try {
      var target = TargetDefinition.parseFrom(Base64.getDecoder().decode(settings.get(SETTING)));
      return Optional.of(
          new TableTarget(
              TableMessages.toFields(target.getSchema()),
              Set.copyOf(target.getRequiredIdsList()),
              target.getPartitionFieldsList().stream()
                  .map(
                      field ->
                          new PartitionField(
                              field.getName(), field.getSourceId(), field.getTransform()))
                  .toList()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("The setting " + SETTING + " is malformed", e);
    }
  }
}
