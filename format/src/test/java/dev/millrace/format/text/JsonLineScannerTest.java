package dev.millrace.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.JsonObject;
import dev.millrace.format.record.InputChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Compares the scanner with the general parser on seeded lines, half of which are damaged. */
class JsonLineScannerTest {
  private static final List<String> COLUMN_NAMES = List.of("a", "price", "n".repeat(40), "");
  private static final List<String> OTHER_NAMES =
      List.of("b", "n".repeat(39) + "m", "\\u0061", "\u00ff");
  private static final List<String> VALUES =
      List.of(
          ("0|-0|7|-12345678901234567|0.5|1.25e-3|1E5|NaN|-Infinity|true|false|null|\"\"|\"null\"|\"a b!#,}:\""
                  + "|\"\\\"\\\\\\u00e9\"|\"\u00c3\u00a9\u00a2\u00dc 0123456789\"|[]|[1, {\"a\":\"]\"}]|{\"price\":null}")
              .split("\\|"));
  private static final String DAMAGE = "{}[]\",:\\ \t\r\0.-+eE019n/\u00ba\u00ff";

  @Test
  void anAcceptedLineIsValidAndHasTheParsersValues() {
    int lineCount = Integer.getInteger("json.lineCount", 100_000);
    var random = new Random(1);
    int acceptedCount = 0;
    JsonLineScanner scanner = createScanner();
    for (int index = 0; index < lineCount; index++) {
      scanner = index % 500 == 0 ? createScanner() : scanner;
      String line = createLine(random);
      String suffix = random.nextBoolean() ? "\n" : "\r\n";
      byte[] bytes =
          ("}" + line + suffix + "\"}0 ".repeat(InputChunk.PADDING_BYTES / 4)).getBytes(ISO_8859_1);
      if (scanner.tryScanLine(bytes, 1, 1 + line.length())) {
        acceptedCount++;
        List<Long> actual = new ArrayList<>();
        for (int position = 0; position < scanner.valueCount; position++) {
          actual.addAll(
              List.of((long) scanner.columnIndexes[position], scanner.valueRanges[position]));
        }
        assertThat(actual).as(line).isEqualTo(parseColumns(bytes, 1 + line.length()));
      }
    }
    assertThat(acceptedCount).isBetween(lineCount / 5, lineCount * 3 / 4);
  }

  private static JsonLineScanner createScanner() {
    return new JsonLineScanner(
        COLUMN_NAMES.size(),
        name -> COLUMN_NAMES.contains(name) ? new int[] {COLUMN_NAMES.indexOf(name)} : new int[0]);
  }

  private static List<Long> parseColumns(byte[] bytes, int end) {
    JsonObject object = JsonObject.parse(bytes, 1, end);
    List<Long> result = new ArrayList<>();
    for (int index = 0; index < object.getMemberCount(); index++) {
      String name = TextAccess.wrapJsonValue(bytes, object.getNameRange(index)).toString();
      if (COLUMN_NAMES.contains(name)) {
        object.findMember(name); // Throws if the name is repeated.
        result.addAll(List.of((long) COLUMN_NAMES.indexOf(name), object.getValueRange(index)));
      }
    }
    return result;
  }

  private static String createLine(Random random) {
    String space = random.nextInt(4) == 0 ? " " : "";
    var members = new StringJoiner("," + space, "{", "}");
    for (int count = random.nextInt(5); count > 0; count--) {
      String name = (random.nextInt(3) == 0 ? OTHER_NAMES : COLUMN_NAMES).get(random.nextInt(4));
      members.add("\"%s\":%s%s".formatted(name, space, VALUES.get(random.nextInt(VALUES.size()))));
    }
    var line = new StringBuilder(members.toString());
    while (random.nextBoolean() && !line.isEmpty()) {
      int start = random.nextInt(line.length() + 1);
      int damageIndex = random.nextInt(DAMAGE.length());
      line.replace(
          start,
          start + random.nextInt(2),
          DAMAGE.substring(damageIndex, damageIndex + random.nextInt(2)));
    }
    return line.toString();
  }
}
