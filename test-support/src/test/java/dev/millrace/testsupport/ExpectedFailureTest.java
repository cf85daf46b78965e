package dev.millrace.testsupport;

import static dev.millrace.testsupport.ExpectedFailureExtension.assertFails;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  @ExpectedFailure(bug = "example", message = "wrong total")
  void acceptsFailureWithExpectedMessage() {
    throw new IllegalStateException("outer", new AssertionError("a wrong total"));
  }

  @Test
  void rejectsPassingTest() {
    assertThatThrownBy(() -> assertFails(() -> {}, "example", "wrong total"))
        .hasMessageContaining("passed");
  }

  @Test
  void rejectsFailureWithOtherMessage() {
    assertThatThrownBy(() -> assertFails(() -> fail("timeout"), "example", "wrong total"))
        .hasMessageContaining("failed without the message");
  }
}
