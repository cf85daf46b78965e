package dev.millrace.protocol;

import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.StartAttempt;
import java.util.List;
import java.util.stream.Stream;

/** Reduce attempts for consecutive partitions that share one slot and one fetch. */
public final class PartitionGroups {
  /** Bounds a heartbeat, and the index range that a shuffle server reads for one request. */
  public static final int MAX_MEMBER_COUNT = 64;

  private PartitionGroups() {}

  /** Returns all attempts that {@code start} starts, in partition order. */
  public static List<GroupMember> listMembers(StartAttempt start) {
    GroupMember first =
        GroupMember.newBuilder()
            .setAttempt(start.getAttempt())
            .addAllReplicaHosts(start.getReplicaHostsList())
            .build();
    return Stream.concat(Stream.of(first), start.getFurtherMembersList().stream()).toList();
  }
}
