package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.policy.Allocation;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a backend's fetches have a price, and how much. A page pays for all its fetches or gets
 * none, and a usual page has 1 to spend. Guarded by its {@link Fetcher}.
 *
 * <pre>
 * the overload is found by     when                                       the price follows
 * this server, in a moment     its own extra fetches have made a queue    the wait: {@link QueuePrice}
 * the controller, in seconds   lookups fail under its {@link Budget}      what is left of the budget
 * </pre>
 *
 * <p>Alone, a server cannot tell a backend that has lost capacity from one that is only slow. So it
 * takes back only the fetches that it has added, and leaves the rest to the controller. See
 * journal/whole-pages.md.
 */
final class Overload {
  /** A peer's price is a sign for this long. */
  private static final long SUSPECTED_NANOS = SECONDS.toNanos(1);

  private static final long ENDS_AFTER_NANOS = SECONDS.toNanos(3);

  // The price aims at this many times the calm latency, and this much of a brief wait more.
  private static final double AIM_OF_CALM = 1.25;
  private static final double AIM_OF_BRIEF = 0.9;

  /** Pages can bear a wait of this many aims, so a shorter burst refuses none. */
  private static final double BEARABLE_AIMS = 1.75;

  /** A server whose timers run this late may itself be why values are slow. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(4);

  /** A price under this is not worth a round trip. */
  private static final double FREE = 1 / 64.0;

  private final BackendLimit limit;
  private final Budget budget;
  private final LongSupplier lateNanos;
  private final FetchWaits waits = new FetchWaits();
  private final QueueSigns signs = new QueueSigns();
  private boolean pacing = true;
  private long suspectedUntilNanos = Long.MIN_VALUE;

  /** It is there while fetches have a price. */
  private @Nullable KeyDemand demand;

  /** It is there while that price follows the wait. */
  private @Nullable QueuePrice own;

  private long chargedNanos;

  /** Takes what tells how late this server's timers run. */
  Overload(BackendLimit limit, LongSupplier lateNanos) {
    this.lateNanos = lateNanos;
    this.limit = limit;
    this.budget = limit.budget;
  }

  boolean isPriced() {
    return demand != null;
  }

  /** Returns whether the wait has risen value by value, as a queue's does. */
  boolean isClimbing() {
    return signs.isClimbing();
  }

  /** Takes a peer's word that the backend has a queue. */
  void suspect(long nowNanos) {
    suspectedUntilNanos = nowNanos + SUSPECTED_NANOS;
  }

  /** Says whether the server may find overloads for itself. */
  void pace(boolean allowed) {
    pacing = allowed;
    own = allowed ? own : null;
  }

  void sent(int keys, long nowNanos) {
    waits.sent(nowNanos);
    signs.sent(keys, nowNanos);
    if (own != null) {
      own.sent(nowNanos);
    }
  }

  void ended(long sentNanos) {
    waits.ended(sentNanos);
  }

  void answered(long sentNanos, boolean entriesWereLost, long nowNanos) {
    long tookNanos = nowNanos - sentNanos;
    var unused = ownPrice(nowNanos);
    waits.ended(sentNanos);
    waits.answered(tookNanos, nowNanos);
    signs.answered(tookNanos, isPriced() || nowNanos < suspectedUntilNanos, nowNanos);
    if (own != null) {
      own.answered(signs.meanNanos(), aimNanos(), nowNanos);
    } else if (tookNanos > briefNanos() && signs.showQueue(entriesWereLost, nowNanos)) {
      beginIfUnbearable(nowNanos);
    }
  }

  /** Notes that a lookup has failed while its fetch waited for a turn. */
  void heldBackInVain(long nowNanos) {
    if (budget.failedLookup()) {
      begin(nowNanos);
    }
  }

  private void beginIfUnbearable(long nowNanos) {
    double bearableNanos = BEARABLE_AIMS * aimNanos();
    if (pacing
        && lateNanos.getAsLong() < LATE_NANOS
        && own == null
        && !budget.isSet()
        && waits.seenNanos(nowNanos) > bearableNanos
        && waits.expectedNanos(limit.inFlight(), aimNanos(), nowNanos) > bearableNanos) {
      own = new QueuePrice(waits, signs.usualPerSecond(), signs.extraAt(nowNanos), nowNanos);
      begin(nowNanos);
    }
  }

  private void begin(long nowNanos) {
    demand = demand == null ? new KeyDemand(nowNanos) : demand;
    chargedNanos = nowNanos;
  }

  /** Counts a page's need of a key, and returns that page's part of the fetch's price. */
  double priceOf(Key key, long nowNanos) {
    if (nowNanos < suspectedUntilNanos && signs.showExtraFetches(nowNanos)) {
      signs.capCalmIfNew(briefNanos() / 4.0);
      beginIfUnbearable(nowNanos);
    }
    KeyDemand pages = demand;
    if (pages == null) {
      return 0;
    }
    double price = Math.max(ownPrice(nowNanos), budget.price(limit.inFlight()));
    boolean idle = own != null && own.isIdle();
    // Even a fetch that is free here must wait for its page, which may cost too much elsewhere.
    double part = Math.max(price, idle ? 0 : FREE) * pages.add(key);
    if (part < FREE) {
      return 0;
    }
    if (price > 0 && !idle) {
      chargedNanos = nowNanos;
    }
    waits.doubt(nowNanos);
    return part;
  }

  private double ownPrice(long nowNanos) {
    QueuePrice current = own;
    if (current == null) {
      return 0;
    }
    double price = current.at(limit.inFlight(), signs.calmNanos(), aimNanos(), nowNanos);
    if (!current.isSpent()) {
      return price;
    }
    own = null;
    signs.startAfresh(/* wasVain= */ signs.meanNanos() > aimNanos());
    return 0;
  }

  void tick(boolean ailing, long nowNanos) {
    signs.tick(ailing || isPriced() || budget.isSet() || nowNanos < suspectedUntilNanos, nowNanos);
    var unused = ownPrice(nowNanos);

    if (demand != null) {
      demand.fade(nowNanos);
      if (nowNanos - chargedNanos > ENDS_AFTER_NANOS || (own == null && !budget.isSet())) {
        demand = null;
        own = null;
      }
    }
  }

  private double aimNanos() {
    return AIM_OF_CALM * signs.calmNanos() + AIM_OF_BRIEF * briefNanos();
  }

  private long briefNanos() {
    return Allocation.briefWaitNanos(limit.deadlineNanos());
  }
}
