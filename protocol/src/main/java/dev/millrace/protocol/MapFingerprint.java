package dev.millrace.protocol;

/** Identifies a set of map versions by the sum, modulo 2^64, of one term for each map. */
public final class MapFingerprint {
  private MapFingerprint() {}

  /** Returns one map's term. For a fixed {@code mapIndex}, distinct digests give distinct terms. */
  public static long computeTerm(int mapIndex, long digest) {
    long term = digest + (mapIndex + 1L) * 0x9e3779b97f4a7c15L;
    term = (term ^ (term >>> 32)) * 0xd6e8feb86659fd93L;
    term = (term ^ (term >>> 32)) * 0xd6e8feb86659fd93L;
    return term ^ (term >>> 32);
  }
}
