package dev.millrace.shuffle.memory;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The data path's memory for one slot. Buffers are allocated on demand and serve later tasks, so a
 * warm executor neither allocates nor touches new memory. Thread-safe.
 *
 * <p>Three quarters of the budget are pages of records. The last quarter bounds a map's sort arrays
 * and, separately, the buffers of a merge from disk.
 */
public final class TaskMemory {
  public static final int MAX_PAGE_BYTES = 256 << 10;

  /**
   * Each page extends this far past {@link #getPageBytes}, so that word-wide access may overrun.
   */
  public static final int PADDING_BYTES = 64;

  public static final long MIN_BUDGET_BYTES = 4 << 10;

  /** More would overflow the 32-bit record addresses of the sort. */
  private static final long MAX_BUDGET_BYTES = 8L << 30;

  private final long budgetBytes;
  private final int pageBytes;

  private long reservedBytes;

  // Soft, so that the heap left to a job's own code does not depend on earlier jobs.
  private final Map<Class<?>, SoftReference<Object>> workspaces = new HashMap<>();
  private SoftReference<ArrayDeque<byte[]>> pool = new SoftReference<>(new ArrayDeque<>());

  public TaskMemory(long budgetBytes) {
    if (budgetBytes < MIN_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "budgetBytes is " + budgetBytes + "; the minimum is " + MIN_BUDGET_BYTES);
    }
    this.budgetBytes = Math.min(budgetBytes, MAX_BUDGET_BYTES);
    this.pageBytes = (int) Math.min(MAX_PAGE_BYTES, Long.highestOneBit(budgetBytes / 32));
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the limit on pages and reservations together. */
  public long getRecordBudgetBytes() {
    return budgetBytes - getMergeBudgetBytes();
  }

  public long getMergeBudgetBytes() {
    return budgetBytes / 4;
  }

  /** Returns the budget of a map that runs beside reducers which fetch into this memory. */
  public long getLendableBytes() {
    return getRecordBudgetBytes() / 2;
  }

  public int getPageBytes() {
    return pageBytes;
  }

  /** Returns the bytes in acquired pages and reservations; 0 between tasks. */
  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /**
   * Returns pages with unspecified content for {@code byteCount} bytes, or an empty list if they
   * would exceed the budget.
   */
  public synchronized List<byte[]> tryAcquirePages(long byteCount) {
    long pageCount = Math.ceilDiv(byteCount, pageBytes);
    if (pageCount > (getRecordBudgetBytes() - reservedBytes) / pageBytes) {
      return List.of();
    }
    ArrayDeque<byte[]> freePages = getFreePages();
    byte[][] pages = new byte[(int) pageCount][];
    for (int index = 0; index < pages.length; index++) {
      pages[index] = freePages.isEmpty() ? new byte[pageBytes + PADDING_BYTES] : freePages.pop();
    }
    reservedBytes += pageCount * pageBytes;
    return List.of(pages);
  }

  public synchronized void releasePage(byte[] page) {
    reservedBytes -= pageBytes;
    getFreePages().push(page);
  }

  /** Accounts for memory that the caller allocates itself, unless that would exceed the budget. */
  public synchronized boolean tryReserveBytes(long byteCount) {
    if (reservedBytes + byteCount > getRecordBudgetBytes()) {
      return false;
    }
    reserveBytes(byteCount);
    return true;
  }

  /** Accounts for memory even beyond the budget, which one very large record may need. */
  public synchronized void reserveBytes(long byteCount) {
    reservedBytes += byteCount;
    ArrayDeque<byte[]> freePages = getFreePages();
    while (!freePages.isEmpty()
        && reservedBytes + (long) freePages.size() * pageBytes > getRecordBudgetBytes()) {
      freePages.removeLast();
    }
  }

  public synchronized void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
  }

  /** Returns this slot's only instance of {@code type}, a holder of reusable buffers. */
  public synchronized <T> T getWorkspace(Class<T> type, Supplier<T> factory) {
    SoftReference<Object> reference = workspaces.get(type);
    Object workspace = reference == null ? null : reference.get();
    if (workspace == null) {
      workspace = factory.get();
      workspaces.put(type, new SoftReference<>(workspace));
    }
    return type.cast(workspace);
  }

  private ArrayDeque<byte[]> getFreePages() {
    ArrayDeque<byte[]> freePages = pool.get();
    if (freePages == null) {
      freePages = new ArrayDeque<>();
      pool = new SoftReference<>(freePages);
    }
    return freePages;
  }
}
