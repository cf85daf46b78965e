package dev.millrace.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class BoundedOutputTest {
  @Test
  void keepsTheStartAndTheEnd() throws IOException {
    BoundedOutput output = new BoundedOutput(4);
    output.write("ab".getBytes(UTF_8));
    assertThat(output.takeHead().toStringUtf8()).isEqualTo("ab");
    output.write("cdefghijk".getBytes(UTF_8));
    assertThat(output.takeAll().toStringUtf8()).isEqualTo("cd\n[3 bytes omitted]\nhijk");
    output.write("12345678".getBytes(UTF_8));
    assertThat(output.takeAll().toStringUtf8()).isEqualTo("12345678");
  }
}
