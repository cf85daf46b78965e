package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.millrace.coordinator.core.state.DurableState;
import dev.millrace.protocol.log.CommitDecided;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobEvicted;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.message.OverwriteMode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitChainTest {
  private static final long SUBMIT_EPOCH_MILLIS = 2_000;

  private DurableState state = new DurableState();

  @Test
  void ordersCommitsByTheLogWhateverTheirTimes() {
    commitJob("earlier", SUBMIT_EPOCH_MILLIS + 1_000);
    JobSubmitted overwrite = submitJob("overwrite");
    commitJob("later", SUBMIT_EPOCH_MILLIS - 1_000);

    assertThat(state.getHistory().listConcurrentCommits(overwrite).values())
        .containsExactly("later");
  }

  @Test
  void keepsCommitsThatHaveLeftTheHistoryAcrossASnapshot() throws IOException {
    JobSubmitted first = submitJob("first");
    commitJob("between", SUBMIT_EPOCH_MILLIS + 1);
    JobSubmitted second = submitJob("second");
    commitJob("last", SUBMIT_EPOCH_MILLIS + 2);
    state.applyRecord(
        LogRecord.newBuilder().setJobEvicted(JobEvicted.newBuilder().setJobId("between")).build());

    Iterable<ByteString> snapshot = state.createSnapshot();
    state = new DurableState();
    for (ByteString record : snapshot) {
      state.applyRecord(LogRecord.parseFrom(record));
    }

    assertThat(state.getHistory().listConcurrentCommits(first).values())
        .containsExactly("between", "last");
    assertThat(state.getHistory().listConcurrentCommits(second).values()).containsExactly("last");
  }

  @Test
  void showsACommitToAPublicationThatHasBegun() {
    Map<String, String> commits = state.getHistory().listConcurrentCommits(submitJob("overwrite"));
    commitJob("later", SUBMIT_EPOCH_MILLIS + 1);

    assertThat(commits.values()).containsExactly("later");
  }

  private JobSubmitted submitJob(String jobId) {
    var submission = JobSubmitted.newBuilder().setSubmitEpochMillis(SUBMIT_EPOCH_MILLIS);
    submission.getJobBuilder().setLow(jobId.hashCode());
    submission.getRequestBuilder().setJobId(jobId).setOverwrite(OverwriteMode.OVERWRITE_ALL);
    submission.getPlanBuilder().setOutputUri("hdfs://router/" + jobId);
    state.applyRecord(LogRecord.newBuilder().setJobSubmitted(submission).build());
    return submission.build();
  }

  private void commitJob(String jobId, long endEpochMillis) {
    JobSubmitted submission = submitJob(jobId);
    var decision =
        CommitDecided.newBuilder()
            .setJob(submission.getJob())
            .setOutputDigest("digest of " + jobId);
    state.applyRecord(LogRecord.newBuilder().setCommitDecided(decision).build());
    var ended =
        JobEnded.newBuilder()
            .setSubmission(submission)
            .setCommitted(true)
            .setOutputDigest("digest of " + jobId)
            .setEndEpochMillis(endEpochMillis);
    state.applyRecord(LogRecord.newBuilder().setJobEnded(ended).build());
  }
}
