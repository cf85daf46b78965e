package dev.millrace.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LoopbackPortsTest {
  /** Two independent selections of this size have 11 ports in common on average. */
  private static final int PORT_COUNT = 500;

  @Test
  void anotherProcessDoesNotAllocatePortsThatAreNotBoundYet() throws Exception {
    List<String> ownPorts = allocatePorts();

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                PortPrinter.class.getName())
            .start();

    assertThat(process.inputReader().lines())
        .hasSize(PORT_COUNT)
        .doesNotContainAnyElementsOf(ownPorts);
    assertThat(process.waitFor()).isZero();
  }

  private static List<String> allocatePorts() throws IOException {
    List<String> ports = new ArrayList<>();
    for (int index = 0; index < PORT_COUNT; index++) {
      ports.add(Integer.toString(LoopbackPorts.allocatePort()));
    }
    return ports;
  }

  static final class PortPrinter {
    private PortPrinter() {}

    public static void main(String[] arguments) throws IOException {
      allocatePorts().forEach(System.out::println);
    }
  }
}
