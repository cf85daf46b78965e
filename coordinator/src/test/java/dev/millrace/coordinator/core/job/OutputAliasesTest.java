package dev.millrace.coordinator.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutputAliasesTest {
  @Test
  void looksForAPartitionInATableOfAnyName() {
    assertThat(
            OutputAliases.listStagingAliases(
                "file:///mount/day=1/country=US",
                "file:///mount/day=1/.staging",
                "file:///data/table"))
        .contains("file:///data/table/day=1/.staging");
  }
}
