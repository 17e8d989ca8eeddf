package io.tailblame.internal.memory;

/**
 * The heap that a process may fill with data whose size others decide. Any thread may call it.
 *
 * <p>It has two parts, since the data is of two kinds. Work in hand, such as a reply that is
 * arriving or a transaction's keys, cannot be dropped at will, so it asks an {@link Allowance}
 * first and may be refused. A log of past changes can always drop its oldest, so all logs share one
 * {@link LogWindow}.
 */
public final class MemoryBudget {
  /** Lets one allowance hold the largest value as it arrives, and the buffer that it outgrew. */
  private static final long LEAST_WORK_BYTES = 96 << 20;

  private static final long MOST_WORK_BYTES = 256 << 20;

  /** A quarter of the heap for logs, and another, from 96 to 256 MB, for work in hand. */
  public static final MemoryBudget PROCESS = forHeap(Runtime.getRuntime().maxMemory());

  private final LogWindow logs;
  final long workBytes;
  final long regionBytes;
  private long freeBytes;

  /** Makes a budget that charges each buffer its length. */
  public MemoryBudget(long workBytes, long logBytes) {
    this(workBytes, logBytes, 0);
  }

  MemoryBudget(long workBytes, long logBytes, long regionBytes) {
    this.regionBytes = regionBytes;
    this.workBytes = workBytes;
    freeBytes = workBytes;
    logs = new LogWindow(logBytes);
  }

  private static MemoryBudget forHeap(long heapBytes) {
    long leastBytes = Math.min(LEAST_WORK_BYTES, heapBytes / 2);
    long workBytes = Math.max(leastBytes, Math.min(MOST_WORK_BYTES, heapBytes / 4));
    return new MemoryBudget(workBytes, heapBytes / 4, HeapRegions.REGION_BYTES);
  }

  /** Returns the window that every log of changes shares. */
  public LogWindow logs() {
    return logs;
  }

  /** Returns how much no allowance holds. */
  public synchronized long freeBytes() {
    return freeBytes;
  }

  /** Takes bytes, unless that would leave fewer than {@code leaveBytes} free. */
  synchronized boolean tryTake(long bytes, long leaveBytes) {
    if (freeBytes - bytes < leaveBytes) {
      return false;
    }
    freeBytes -= bytes;
    return true;
  }

  synchronized void giveBack(long bytes) {
    freeBytes += bytes;
  }
}
