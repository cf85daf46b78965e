package dev.millrace.coordinator.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.Backfill;
import dev.millrace.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ConcurrentPartitionsTest {
  @Test
  void comparesTheFormatsOfBackfillsOfOneTable() {
    assertThat(haveOtherLayouts("table/day=1/", "table/day=1/")).isTrue();
    assertThat(haveOtherLayouts("table/", "other/")).isFalse();
  }

  @Test
  @ExpectedFailure(bug = "concurrent-inner-backfills-mix-formats", message = "layouts differ")
  void comparesTheFormatsOfBackfillsBelowDifferentOuterPartitions() {
    assertThat(haveOtherLayouts("table/day=1/", "table/day=2/")).as("layouts differ").isTrue();
  }

  /** Compares a CSV backfill of {@code hour=1} with a Parquet backfill of {@code hour=2}. */
  private static boolean haveOtherLayouts(String firstParent, String secondParent) {
    return ConcurrentPartitions.haveOtherLayouts(
        buildRequest("hour=1/", "CSV"),
        JobPlan.newBuilder().setOutputUri("file:///" + firstParent + "hour=1").build(),
        buildRequest("hour=2/", "PARQUET"),
        JobPlan.newBuilder().setOutputUri("file:///" + secondParent + "hour=2").build());
  }

  private static JobRequest buildRequest(String partition, String format) {
    JobRequest.Builder request = JobRequest.newBuilder();
    request
        .getProgramBuilder()
        .putSettings(Backfill.SETTING, partition)
        .putSettings(Backfill.PARTITION_COLUMNS_SETTING, "hour")
        .putSettings(Backfill.FORMAT_SETTING, format);
    return request.build();
  }
}
