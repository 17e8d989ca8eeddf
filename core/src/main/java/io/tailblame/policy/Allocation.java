package io.tailblame.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A split of capacity. One whose shares sum to more than the whole cannot be constructed.
 *
 * @param shares by backend name. A backend that is not named has a share of nothing.
 * @param fetchBudgets for each backend that is past its ceiling, the mean fetches that one server
 *     may have in flight. These lapse a few seconds after they are applied.
 */
public record Allocation(Mode mode, Map<String, Share> shares, Map<String, Float> fetchBudgets) {
  /** No split at all. */
  public static final Allocation SHARED = new Allocation(Mode.SHARED, Map.of());

  /** Only a controller can tell that a budget is wrong, so it lapses unless one renews it. */
  public static final long BUDGETS_LAST_NANOS = SECONDS.toNanos(5);

  /**
   * Returns the mean wait that is not worth failing a lookup to shorten, whatever the goal. Servers
   * hold nothing back below it.
   */
  public static long briefWaitNanos(long deadlineNanos) {
    return Math.min(deadlineNanos / 10, MILLISECONDS.toNanos(50));
  }

  /** How a store holds backends to their shares. */
  public enum Mode {
    /**
     * Backends compete for space on their {@link Terms}. A donor gives up space only when a
     * receiver has something to put in it, and idle space is lent.
     */
    LENDING,

    /**
     * A share is a limit. A backend over it is cut down at once, and idle space stays idle. A store
     * lends instead while it has a backend that is not named.
     */
    HARD,

    /** Shares are ignored: all entries compete for one space, of which copies may claim a tenth. */
    SHARED
  }

  public Allocation {
    shares = Collections.unmodifiableMap(new TreeMap<>(shares));
    long sum = shares.values().stream().mapToLong(Share::millionths).sum();
    if (sum > Share.WHOLE) {
      throw new IllegalArgumentException("shares sum to " + sum + " millionths of the capacity");
    }
    fetchBudgets = Collections.unmodifiableMap(new TreeMap<>(fetchBudgets));
    if (!fetchBudgets.values().stream().allMatch(budget -> budget > 0 && Float.isFinite(budget))) {
      throw new IllegalArgumentException("fetch budgets must be above zero: " + fetchBudgets);
    }
  }

  /** Makes a split with no fetch budgets. */
  public Allocation(Mode mode, Map<String, Share> shares) {
    this(mode, shares, Map.of());
  }

  public Allocation withFetchBudgets(Map<String, Float> budgets) {
    return new Allocation(mode, shares, budgets);
  }
}
