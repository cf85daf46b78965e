package dev.millrace.engine.format.text;

import dev.millrace.api.internal.JsonObject;
import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.table.ColumnNames;
import dev.millrace.engine.table.Field;
import dev.millrace.storage.StoragePath;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The records of a file with one JSON object in each line. */
final class JsonLineColumn extends BlockColumn {
  private final JsonMembers members;
  private @Nullable LineBlock block;

  private JsonLineColumn(Set<String> shadowedNames, List<JsonColumn> children) {
    super(children);
    members = new JsonMembers(children, shadowedNames);
  }

  /** A {@code COLUMN=VALUE} directory supplies the value of a member that an object lacks. */
  static JsonLineColumn bindFields(StoragePath file, TextLayout layout, List<Field> fields) {
    return new JsonLineColumn(
        layout.shadowedNames(),
        fields.stream()
            .map(
                field ->
                    JsonColumn.ofMember(
                        field, ColumnNames.findDirectoryColumn(file, field).orElse(null)))
            .toList());
  }

  @Override
  void startBlock(LineBlock next) {
    block = next;
  }

  @Override
  public void checkRecord(int row) {
    LineBlock current = Objects.requireNonNull(block);
    JsonObject object = current.parseJson(current.getFirstSeparator(row), current.getLineEnd(row));
    members.assignMembers(current.bytes, object, current.dialect == Dialect.JSON);
  }
}
