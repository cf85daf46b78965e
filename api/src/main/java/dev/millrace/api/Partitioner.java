package dev.millrace.api;

/** Implemented by a job that chooses each key's output file instead of hashing the key. */
public interface Partitioner<K> {
  /**
   * Returns a partition from 0 to {@code partitionCount - 1}. It must depend only on the key's
   * value, and with {@link GroupBy} only on the group's components. The {@code hashCode} of an enum
   * or an array, and of a record that holds one, differs between processes.
   */
  int getPartition(K key, int partitionCount);
}
