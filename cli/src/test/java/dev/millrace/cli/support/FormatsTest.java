package dev.millrace.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 999, 1000, -999, -100_000, Long.MIN_VALUE})
  void groupsDigits(long count) {
    assertThat(Formats.formatCount(count)).isEqualTo(String.format(Locale.ROOT, "%,d", count));
  }

  @Test
  void escapesTerminalControlSequences() {
    assertThat(Formats.escapeControlCharacters("é\t\033[2J\r\u009b\n"))
        .isEqualTo("é\t\\x1b[2J\\x0d\\x9b\n");
  }
}
