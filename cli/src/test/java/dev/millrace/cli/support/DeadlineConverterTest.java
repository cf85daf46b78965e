package dev.millrace.cli.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class DeadlineConverterTest {
  // Clocks in Berlin go forward by one hour during the following night.
  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2027-03-27T22:00+01:00[Europe/Berlin]");

  @ParameterizedTest
  @CsvSource({
    "6:00, 2027-03-28T04:00:00Z",
    "23:30, 2027-03-27T22:30:00Z",
    "1h30m, 2027-03-27T22:30:00Z",
    "500ms, 2027-03-27T21:00:00.5Z",
    "2027-04-01T06:00:00Z, 2027-04-01T06:00:00Z",
    "2027-04-01T06:00, 2027-04-01T04:00:00Z"
  })
  void parsesDeadline(String text, Instant expected) {
    assertThat(DeadlineConverter.parseDeadline(text, NOW)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "6", "25:00", "1h30", "x5m", "-5m", "Tomorrow", "99999999999999999999d"})
  void refusesInvalidDeadline(String text) {
    assertThatThrownBy(() -> DeadlineConverter.parseDeadline(text, NOW))
        .isInstanceOf(TypeConversionException.class)
        .hasMessageContaining("'" + text + "'");
  }
}
