package dev.millrace.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonFieldTest {
  private static final String DOCUMENT =
      """
      {"id":"a\\"b\\u00e9\\n/","inner": {"id":1, "list":[true,null,"}",{}]}, "größe" : -1.5e+3,"n\\u0061me":"x","none":null,"empty":"","count":120}\
      """;

  @Test
  void readsMembers() {
    Text text = Text.of(DOCUMENT);
    assertThat(text.getJsonField("id")).hasToString("a\"bé\n/");
    assertThat(text.getJsonField("inner").getJsonField("id").parseLong()).isEqualTo(1);
    assertThat(text.getJsonField("größe").parseDouble()).isEqualTo(-1500.0);
    assertThat(text.getJsonField("name")).hasToString("x");
    assertThat(text.findJsonField("empty")).contains(Text.of(""));
    assertThat(text.findJsonField("none")).isEmpty();
    assertThat(text.findJsonField("list")).isEmpty();
    assertThat(Text.of("{\"a\":\"\\ud83d\\ude00\"}").getJsonField("a")).hasToString("😀");
  }

  @Test
  void refusesAmbiguousMembers() {
    assertThatThrownBy(() -> Text.of(DOCUMENT).getJsonField("none"))
        .hasMessageContaining("absent or null");
    assertThatThrownBy(() -> Text.of("{\"a\":1,\"a\":2}").getJsonField("a"))
        .hasMessageContaining("more than once");
    assertThatThrownBy(() -> Text.of("{\"a\":\"\\ud83d\"}").getJsonField("a"))
        .hasMessageContaining("surrogate");
    assertThatThrownBy(() -> Text.of("{\"a\":" + "[".repeat(100_000)).getJsonField("a"))
        .hasMessageContaining("nesting");
  }

  @Test
  void agreesWithJacksonOnMutatedDocuments() {
    var mapper = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    var random = new Random(1);
    int validCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      int start = random.nextInt(DOCUMENT.length() + 1);
      String replacement =
          TextTest.generateString(
              random, 2, "\"", "\\", ",", ":", "{", "}", "[", "]", " ", "\t", "0", "-", ".");
      String mutated =
          new StringBuilder(DOCUMENT)
              .replace(start, start + random.nextInt(3), replacement)
              .toString();
      Text text = TextTest.createView(random, mutated);
      JsonNode expected;
      try {
        expected = mapper.readTree(mutated);
      } catch (JsonProcessingException exception) {
        assertThatThrownBy(() -> text.findJsonField("id"), "%s", mutated)
            .hasMessageContaining("invalid JSON");
        continue;
      }
      validCount++;
      for (Map.Entry<String, JsonNode> member : expected.properties()) {
        Optional<String> actual = text.findJsonField(member.getKey()).map(Text::toString);
        assertThat(actual.isEmpty()).isEqualTo(member.getValue().isNull());
        if (member.getValue().isTextual()) {
          assertThat(actual).contains(member.getValue().textValue());
        }
      }
    }
    assertThat(validCount).isGreaterThan(1000);
  }
}
