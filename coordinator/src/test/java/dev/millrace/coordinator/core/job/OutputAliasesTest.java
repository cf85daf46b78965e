package dev.millrace.coordinator.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.testsupport.ExpectedFailure;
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

  @Test
  @ExpectedFailure(bug = "hdfs-alias-overlap", message = "could not find the following")
  void looksForAnyDirectoryInAnOutputOfAnyName() {
    assertThat(
            OutputAliases.listStagingAliases(
                "file:///mount/hourly", "file:///mount/.staging", "file:///data/billing"))
        .contains("file:///data/billing/.staging");
  }
}
