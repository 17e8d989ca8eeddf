package io.tailblame.sources.support;

/**
 * One source's or feed's claim on the heap, for answers that are still arriving. Any thread may
 * call it.
 *
 * <p>All of a process's allowances draw on one {@link Budget}. None may hold more than it leaves
 * free, so the first gets at most half, the next at most half of the rest, and backends that stall
 * in the middle of large values leave room for the others. Small answers are not counted, and so
 * never refused: the number of connections bounds those.
 */
public final class Allowance {
  /** Up to this size, {@link #tryTake} always succeeds. */
  public static final int SMALL_BYTES = 64 << 10;

  /** The reason given for a value that had no room. */
  public static final String NO_ROOM = "too many large values are arriving at once";

  /** The bytes that some allowances share. */
  public static final class Budget {
    /** Lets one allowance hold the largest feed reply, and the buffer that it has outgrown. */
    private static final long LEAST_BYTES = 96 << 20;

    private static final long MOST_BYTES = 256 << 20;
    private static final Budget PROCESS =
        new Budget(
            Math.max(LEAST_BYTES, Math.min(MOST_BYTES, Runtime.getRuntime().maxMemory() / 4)));

    private long freeBytes;

    public Budget(long bytes) {
      freeBytes = bytes;
    }

    public synchronized long freeBytes() {
      return freeBytes;
    }
  }

  private final Budget budget;

  /** Guarded by the budget. */
  private long heldBytes;

  /** Draws on the process's budget: a quarter of the heap, from 96 to 256 MB. */
  public Allowance() {
    this(Budget.PROCESS);
  }

  public Allowance(Budget budget) {
    this.budget = budget;
  }

  /** Asks for room for one buffer. If it is granted, {@link #giveBack} the same number later. */
  public boolean tryTake(long bytes) {
    if (bytes <= SMALL_BYTES) {
      return true;
    }
    synchronized (budget) {
      if (heldBytes + bytes > budget.freeBytes - bytes) {
        return false;
      }
      heldBytes += bytes;
      budget.freeBytes -= bytes;
      return true;
    }
  }

  public void giveBack(long bytes) {
    if (bytes > SMALL_BYTES) {
      synchronized (budget) {
        heldBytes -= bytes;
        budget.freeBytes += bytes;
      }
    }
  }
}
