package dev.millrace.coordinator.core.recovery;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.PackedAttempt;

/** Converts the entries of an inventory, of which few are new results that need their counters. */
public final class PackedAttempts {
  private PackedAttempts() {}

  public static PackedAttempt packAttempt(AttemptEnded ended) {
    AttemptEnded.Builder summary = ended.toBuilder();
    if (ended.hasResult()) {
      summary.getResultBuilder().clearCounters();
    }
    return PackedAttempt.newBuilder()
        .setEnded(summary.build().toByteString())
        .setCounters(
            AttemptResult.newBuilder()
                .putAllCounters(ended.getResult().getCountersMap())
                .build()
                .toByteString())
        .build();
  }

  static AttemptEnded unpackAttempt(PackedAttempt packed, boolean includesCounters) {
    try {
      AttemptEnded ended = AttemptEnded.parseFrom(packed.getEnded());
      return includesCounters
          ? ended.toBuilder().mergeResult(AttemptResult.parseFrom(packed.getCounters())).build()
          : ended;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("packed was not created by packAttempt", e);
    }
  }
}
