package dev.millrace.shuffle.segment;

/**
 * The distinct maps whose records a {@link ShuffleFile} holds. Nobody modifies the arrays.
 *
 * @param digests of the output of each of {@code mapIndexes}
 * @param isFolded whether values of different members were folded, so that they cannot be separated
 */
@SuppressWarnings("ArrayRecordComponent") // Members are never compared.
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

  /** Returns the {@link SegmentSummary#digest} of each segment of these members. */
  long computeSegmentDigest(FingerprintFunction fingerprint) {
    long sum = 0;
    for (int index = 0; index < mapIndexes.length; index++) {
      sum += fingerprint.computeTerm(mapIndexes[index], digests[index]);
    }
    return getCount() == 1 ? digests[0] : sum;
  }
}
