package dev.millrace.engine.format.text;

import dev.millrace.api.Text;
import dev.millrace.engine.program.TextLayout.DecimalSeparator;
import dev.millrace.engine.table.TextColumn;
import java.util.regex.Pattern;

/** The numbers of a file whose decimal separator is, or may be, a comma. */
final class LocalizedNumberColumn extends TextColumn {
  private static final Pattern ONE_GROUP = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(\\.\\d{3}){1,12}(,\\d+)?");

  private final CellColumn cell;
  private final DecimalSeparator separator;

  LocalizedNumberColumn(CellColumn cell, DecimalSeparator separator) {
    super(cell.getName());
    this.cell = cell;
    this.separator = separator;
  }

  @Override
  public boolean isNull(int row) {
    return cell.isNull(row);
  }

  /** Returns the number with a decimal point and without grouping. */
  @Override
  public Text getText(int row) {
    Text text = cell.getText(row).trim();
    String number = text.toString();
    boolean hasPoint = number.contains(".");
    if (separator == DecimalSeparator.UNKNOWN) {
      if (hasPoint && ONE_GROUP.matcher(number).matches()) {
        throw createValueError(
            "the point in %s may separate thousands; pass --decimal-separator point or comma"
                .formatted(number));
      }
      if (number.contains(",")) {
        throw createValueError(
            "the number has a comma; if that is its decimal separator, pass --decimal-separator comma");
      }
      return text;
    }
    if (hasPoint && !GROUPED.matcher(number).matches()) {
      throw createValueError(
          "a point does not separate thousands, but the file's --decimal-separator is comma");
    }
    return Text.of(number.replace(".", "").replace(',', '.'));
  }
}
