package dev.millrace.engine.format.text;

import dev.millrace.api.Text;
import dev.millrace.engine.table.Field;
import dev.millrace.engine.table.TextColumn;
import java.util.List;

/** One column of a CSV or TSV file. Its values are those of its cursor's current line. */
final class CellColumn extends TextColumn {
  private final FieldCursor cursor;
  private final int index;
  private final boolean holdsText;
  private final List<String> constants;

  CellColumn(Field field, FieldCursor cursor, int index) {
    super(field.name());
    this.cursor = cursor;
    this.index = index;
    constants = field.constants();
    holdsText =
        (field.kind() == Field.Kind.TEXT && field.constants().isEmpty())
            || field.kind() == Field.Kind.BYTES
            || field.kind() == Field.Kind.ANY;
  }

  /** Text is null only in an empty, unquoted cell. Other types also have databases' spellings. */
  @Override
  public boolean isNull(int row) {
    if (holdsText) {
      return cursor.isAbsent(index);
    }
    Text text = cursor.getText(index).trim();
    return isNullSpelling(text)
        && (constants.isEmpty() || constants.stream().noneMatch(text.toString()::equalsIgnoreCase));
  }

  static boolean isNullSpelling(Text text) {
    return text.isEmpty()
        || text.contentEquals("\\N")
        || text.contentEquals("NULL")
        || text.contentEquals("null");
  }

  @Override
  public Text getText(int row) {
    return cursor.getText(index);
  }
}
