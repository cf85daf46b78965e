package dev.millrace.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberParsingTest {
  private final Random random = new Random(1);

  private static Optional<Object> tryParse(Supplier<Object> parser) {
    try {
      return Optional.of(parser.get());
    } catch (NumberFormatException exception) {
      return Optional.empty();
    }
  }

  @Test
  void agreesWithTheJdkOnRandomText() {
    for (int iteration = 0; iteration < 15_000; iteration++) {
      String string =
          TextTest.generateString(
              random, 5, "0", "1", "9", "75", "4096", "999999999", "-", "+", ".", "/", ":");
      Text text = TextTest.createView(random, string);
      assertThat(tryParse(text::parseLong))
          .as(string)
          .isEqualTo(tryParse(() -> Long.parseLong(removeZeroFraction(string))));
      assertThat(tryParse(text::parseInt))
          .as(string)
          .isEqualTo(tryParse(() -> Integer.parseInt(removeZeroFraction(string))));
      assertThat(tryParse(text::parseDouble))
          .as(string)
          .isEqualTo(tryParse(() -> Double.parseDouble(string)));
      assertThat(tryParse(text::parseBigDecimal))
          .as(string)
          .isEqualTo(tryParse(() -> new BigDecimal(string)));
    }
  }

  /** Keeps a fraction whose point may separate thousands. */
  private static String removeZeroFraction(String number) {
    return number.matches("[-+]?([1-9]\\d{0,2}\\.000|\\.)")
        ? number
        : number.replaceFirst("^([-+]?)(\\d*)\\.0*$", "$10$2");
  }

  @Test
  void parsesIntegersAsPandasAndSpreadsheetsWriteThem() {
    assertThat(Text.of("1250.0").parseLong()).isEqualTo(1250);
    assertThat(Text.of("1.250E+03").parseInt()).isEqualTo(1250);
    assertThat(tryParse(Text.of("1.000")::parseLong)).isEmpty();
  }

  @Test
  void parsesWhatTheJdkFormats() {
    for (int iteration = 0; iteration < 20_000; iteration++) {
      long integer = random.nextLong() >> random.nextInt(64);
      assertThat(TextTest.createView(random, Long.toString(integer)).parseLong())
          .isEqualTo(integer);
      Double real = Double.longBitsToDouble(random.nextLong());
      assertThat((Object) Text.of(real.toString()).parseDouble()).isEqualTo(real);
    }
  }

  @Test
  void detectsOverflow() {
    assertThat(Text.of("-9223372036854775808").parseLong()).isEqualTo(Long.MIN_VALUE);
    assertThat(Text.of("+9223372036854775807").parseLong()).isEqualTo(Long.MAX_VALUE);
    assertThat(tryParse(Text.of("9223372036854775808")::parseLong)).isEmpty();
    assertThat(tryParse(Text.of("-9223372036854775809")::parseLong)).isEmpty();
    assertThat(tryParse(Text.of("1e999")::parseDouble)).isEmpty();
    assertThat(tryParse(Text.of("1e999999999")::parseBigDecimal)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", " 1", "1 ", "1,000", "1_000", "1d", "1f", "0x10", "1e", "١", "1\r", "ÿ1"})
  void refusesLenientForms(String string) {
    Text text = Text.of(string);
    assertThat(tryParse(text::parseLong)).isEmpty();
    assertThat(tryParse(text::parseDouble)).isEmpty();
    assertThat(tryParse(text::parseBigDecimal)).isEmpty();
  }
}
