package io.tailblame.internal.memory;

/**
 * Charges an {@link Allowance} for many small things, such as keys. For one thread at a time.
 *
 * <p>It draws in steps, so most calls take no lock. Its first {@link Allowance#SMALL_BYTES} are
 * free, so an owner that holds little is never refused, whatever the others hold.
 */
public final class Tally {
  private static final long STEP_BYTES = 2L * Allowance.SMALL_BYTES;

  private final Allowance allowance;
  private long bytes;

  public Tally(Allowance allowance) {
    this.allowance = allowance;
  }

  /** Asks for room for more. If it is refused, nothing is counted. */
  public boolean tryAdd(long moreBytes) {
    boolean granted = allowance.tryTakeExactly(drawnFor(bytes + moreBytes) - drawnFor(bytes), 0);
    if (granted) {
      bytes += moreBytes;
    }
    return granted;
  }

  /** Gives back some of what was added. */
  public void remove(long fewerBytes) {
    allowance.giveBackExactly(drawnFor(bytes) - drawnFor(bytes - fewerBytes));
    bytes -= fewerBytes;
  }

  /** Gives back everything. An owner must call this as it ends, however it ends. */
  public void clear() {
    remove(bytes);
  }

  /** Returns how much is counted. */
  public long bytes() {
    return bytes;
  }

  private static long drawnFor(long bytes) {
    return (bytes - Allowance.SMALL_BYTES + STEP_BYTES - 1) / STEP_BYTES * STEP_BYTES;
  }
}
