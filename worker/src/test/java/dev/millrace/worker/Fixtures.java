package dev.millrace.worker;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.LocationEntry;
import dev.millrace.protocol.message.ShuffleFileInfo;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.security.Secrets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.UUID;

/** Builders that several tests share. */
public final class Fixtures {
  private Fixtures() {}

  public static DefineJob.Builder createJob(int mapCount, int reducerCount) {
    UUID key = UUID.randomUUID();
    return DefineJob.newBuilder()
        .setJob(
            JobKey.newBuilder()
                .setHigh(key.getMostSignificantBits())
                .setLow(key.getLeastSignificantBits()))
        .setMapCount(mapCount)
        .setReducerCount(reducerCount)
        .setShuffleSecret(ByteString.copyFrom(Secrets.generateSecret()));
  }

  public static AttemptId createAttempt(DefineJob job, TaskKind kind, int taskIndex, int number) {
    return AttemptId.newBuilder()
        .setJob(job.getJob())
        .setKind(kind)
        .setTaskIndex(taskIndex)
        .setEpoch(1)
        .setNumber(number)
        .build();
  }

  public static ShuffleSource createSource(String workerId, int port) {
    return ShuffleSource.newBuilder()
        .setWorkerId(workerId)
        .setHost("127.0.0.1")
        .setPort(port)
        .build();
  }

  /** Returns the delta at {@code index} of a list in which each entry has its own source. */
  public static LocationDelta createDelta(int index, AttemptId map, ShuffleSource source) {
    return createDelta(index, map.getJob(), ShuffleFiles.newBuilder(map).build(), source);
  }

  public static LocationDelta createDelta(
      int index, JobKey job, ShuffleFileInfo file, ShuffleSource source) {
    return LocationDelta.newBuilder()
        .setJob(job)
        .setFirstSourceIndex(index)
        .setFirstEntryIndex(index)
        .setFetchEagerly(true)
        .addSources(source)
        .addEntries(LocationEntry.newBuilder().setFile(file).addSourceIndexes(index))
        .build();
  }

  public static Artifact createArtifact(String name, byte[] content)
      throws NoSuchAlgorithmException {
    String sha256 = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    return Artifact.newBuilder().setName(name).setSha256(sha256).setLength(content.length).build();
  }
}
