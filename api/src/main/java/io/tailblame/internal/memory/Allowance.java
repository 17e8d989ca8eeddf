package io.tailblame.internal.memory;

/**
 * One source's, feed's or client's claim on a {@link MemoryBudget}. Any thread may call it.
 *
 * <p>None may hold more than it leaves free, so the first gets at most half, the next at most half
 * of the rest, and the one that is refused is one that holds much. Small buffers are not counted,
 * and so never refused: the number of connections bounds those. For many small things that add up,
 * use a {@link Tally}.
 */
public final class Allowance {
  /** Up to this size, {@link #tryTake} always succeeds. */
  public static final int SMALL_BYTES = 64 << 10;

  /** The reason given for a value that had no room. */
  public static final String NO_ROOM = "too many large values are arriving at once";

  private final MemoryBudget budget;
  private long heldBytes;

  /** Draws on the process's budget. */
  public Allowance() {
    this(MemoryBudget.PROCESS);
  }

  public Allowance(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns a separate claim on the same budget. */
  public Allowance another() {
    return new Allowance(budget);
  }

  /**
   * Asks for room for one buffer, in {@linkplain HeapRegions whole regions} if it is large. If it
   * is granted, {@link #giveBack} the same number later.
   */
  public boolean tryTake(long bytes) {
    return tryTakeExactly(HeapRegions.bytesFor(bytes, budget.regionBytes), 0);
  }

  /** Asks likewise for room that may not be needed. It leaves half the budget for room that is. */
  public boolean tryTakeSpare(long bytes) {
    return tryTakeExactly(HeapRegions.bytesFor(bytes, budget.regionBytes), budget.workBytes / 2);
  }

  boolean tryTakeExactly(long bytes, long leaveBytes) {
    if (bytes <= SMALL_BYTES) {
      return true;
    }
    synchronized (this) {
      boolean granted = budget.tryTake(bytes, Math.max(leaveBytes, heldBytes + bytes));
      if (granted) {
        heldBytes += bytes;
      }
      return granted;
    }
  }

  public void giveBack(long bytes) {
    giveBackExactly(HeapRegions.bytesFor(bytes, budget.regionBytes));
  }

  void giveBackExactly(long bytes) {
    if (bytes > SMALL_BYTES) {
      synchronized (this) {
        heldBytes -= bytes;
        budget.giveBack(bytes);
      }
    }
  }
}
