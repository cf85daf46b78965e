package dev.millrace.shuffle.segment;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The distinct maps whose records a {@link ShuffleFile} holds. Nobody modifies the arrays.
 *
 * @param digests of the output of each of {@code mapIndexes}
 * @param isFolded whether values of different members were folded, so that they cannot be separated
 */
@SuppressWarnings("ArrayRecordComponent") // equals and hashCode compare the elements.
public record ShuffleMembers(int[] mapIndexes, long[] digests, boolean isFolded) {
  public ShuffleMembers {
    if (mapIndexes.length != digests.length) {
      throw new IllegalArgumentException(
          mapIndexes.length + " mapIndexes do not match " + digests.length + " digests");
    }
  }

  public static ShuffleMembers ofMap(int mapIndex, long digest) {
    return new ShuffleMembers(new int[] {mapIndex}, new long[] {digest}, false);
  }

  public int getCount() {
    return mapIndexes.length;
  }

  public SegmentIdentity getIdentity(int partition) {
    return SegmentIdentity.ofMaps(mapIndexes, partition);
  }

  /** Returns the sum of the members' fingerprint terms. */
  public long computeFingerprint(FingerprintFunction fingerprint) {
    long sum = 0;
    for (int index = 0; index < mapIndexes.length; index++) {
      sum += fingerprint.computeTerm(mapIndexes[index], digests[index]);
    }
    return sum;
  }

  /** Returns the {@link SegmentSummary#digest} of each segment of these members. */
  public long computeSegmentDigest(FingerprintFunction fingerprint) {
    return getCount() == 1 ? digests[0] : computeFingerprint(fingerprint);
  }

  /** Fails unless a verified segment holds the versions of the maps that the digests identify. */
  public void checkVersions(
      SegmentIdentity identity, SegmentSummary summary, FingerprintFunction fingerprint)
      throws CorruptSegmentException {
    if (summary.digest() != computeSegmentDigest(fingerprint)) {
      throw new CorruptSegmentException("The " + identity + " is of another version of a map");
    }
  }

  /** Returns the members whose map index satisfies {@code isSelected}. */
  public ShuffleMembers selectMaps(IntPredicate isSelected) {
    int[] positions =
        IntStream.range(0, getCount())
            .filter(index -> isSelected.test(mapIndexes[index]))
            .toArray();
    return new ShuffleMembers(
        Arrays.stream(positions).map(index -> mapIndexes[index]).toArray(),
        Arrays.stream(positions).mapToLong(index -> digests[index]).toArray(),
        isFolded);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShuffleMembers members
        && Arrays.equals(mapIndexes, members.mapIndexes)
        && Arrays.equals(digests, members.digests)
        && isFolded == members.isFolded;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(digests);
  }

  @Override
  public String toString() {
    return (isFolded ? "folded maps " : "maps ") + Arrays.toString(mapIndexes);
  }
}
