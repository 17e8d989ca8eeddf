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

  /** A queue that has just gone may creep back, too slowly to show as a climb. */
  private static final long RELAPSE_NANOS = SECONDS.toNanos(15);

  // The price aims at this many times the calm latency, and this much of a brief wait more.
  private static final double AIM_OF_CALM = 1.25;
  private static final double AIM_OF_BRIEF = 0.9;

  /** Pages can bear a wait of this many aims, so a shorter burst refuses none. */
  private static final double BEARABLE_AIMS = 1.5;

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
  private long heardUntilNanos = Long.MIN_VALUE;

  /** It is there while fetches have a price. */
  private @Nullable KeyDemand demand;

  /** It is there while that price follows the wait. */
  private @Nullable QueuePrice own;

  /** Since when fetches have waited in this server without a break, or the largest long. */
  private long heldSinceNanos = Long.MAX_VALUE;

  private long chargedNanos;
  private volatile boolean mayBePriced;

  /** Takes what tells how late this server's timers run. */
  Overload(BackendLimit limit, LongSupplier lateNanos) {
    this.lateNanos = lateNanos;
    this.limit = limit;
    this.budget = limit.budget;
  }

  boolean isPriced() {
    return demand != null;
  }

  /** Returns whether it is priced, or a peer has lately named a price. Any thread may call it. */
  boolean mayBePriced() {
    return mayBePriced;
  }

  /** Returns whether the wait has risen value by value, as a queue's does. */
  boolean isClimbing() {
    return signs.isClimbing();
  }

  /** Takes a peer's word that the backend has a queue. */
  void suspect(long nowNanos) {
    suspectedUntilNanos = Math.max(suspectedUntilNanos, nowNanos + SUSPECTED_NANOS);
    heardUntilNanos = nowNanos + ENDS_AFTER_NANOS;
    mayBePriced = true;
  }

  /** Says whether the server may find overloads for itself. */
  void pace(boolean allowed) {
    pacing = allowed;
    own = allowed ? own : null;
  }

  /** Notes fetches that leave together, as a page's do, in however many batches. */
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

  /**
   * Notes how many fetches wait in this server for room. Once a source's connections are all busy,
   * the wait at the backend stops climbing, and the rest of the queue is here.
   */
  void heldBack(int fetches, long nowNanos) {
    boolean held = fetches > 0 && !budget.isSet();
    heldSinceNanos = held ? Math.min(heldSinceNanos, nowNanos) : Long.MAX_VALUE;
  }

  /** Returns whether that queue has outlasted a deadline, and extra fetches explain it. */
  private boolean hasQueueHere(long nowNanos) {
    return heldSinceNanos < nowNanos - limit.deadlineNanos() && signs.showExtraFetches(nowNanos);
  }

  void answered(long sentNanos, boolean entriesWereLost, long nowNanos) {
    long tookNanos = nowNanos - sentNanos;
    var unused = ownPrice(nowNanos);
    waits.ended(sentNanos);
    waits.answered(tookNanos, nowNanos);
    boolean suspected = isPriced() || nowNanos < suspectedUntilNanos || heldSinceNanos <= nowNanos;
    signs.answered(tookNanos, suspected, nowNanos);
    if (own != null) {
      own.answered(signs.meanNanos(), signs.calmNanos(), aimNanos(), nowNanos);
    } else if (hasQueueHere(nowNanos)
        || (tookNanos > briefNanos() && signs.showQueue(entriesWereLost, nowNanos))) {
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
    mayBePriced = true;
  }

  /**
   * Counts a page's need of a key, and returns that page's part of its price, or a {@link Quote}.
   */
  double priceOf(Key key, int standing, long nowNanos) {
    if (nowNanos < suspectedUntilNanos && signs.showExtraFetches(nowNanos)) {
      signs.capCalmIfNew(briefNanos() / 4.0);
      beginIfUnbearable(nowNanos);
    }
    KeyDemand pages = demand;
    if (pages == null) {
      return Quote.UNPRICED;
    }
    double price = Math.max(ownPrice(nowNanos), budget.price(limit.inFlight()));
    boolean idle = own != null && own.isIdle();
    // Minor pages get nothing for as long as other pages may be refused.
    double part = Math.max(price, idle ? 0 : FREE) * pages.add(key);
    if (part < FREE) {
      return idle && price < FREE ? Quote.UNPRICED : Quote.SHARED;
    }
    if (price > 0 && !idle) {
      chargedNanos = nowNanos;
    }
    waits.doubt(aimNanos(), nowNanos);
    // Only other major pages can make a fetch too dear for a major page.
    return Standing.isMajor(standing) && !limit.isMostlyMajor() ? FREE : part;
  }

  private double ownPrice(long nowNanos) {
    QueuePrice current = own;
    if (current == null) {
      return 0;
    }
    double price = current.at(limit.inFlight(), signs.calmNanos(), aimNanos(), nowNanos);
    if (!current.isSpent(aimNanos(), nowNanos)) {
      return price;
    }
    own = null;
    suspectedUntilNanos = Long.MIN_VALUE;
    signs.startAfresh(/* wasVain= */ signs.meanNanos() > aimNanos());
    return 0;
  }

  void tick(boolean ailing, long nowNanos) {
    signs.tick(ailing || isPriced() || budget.isSet() || nowNanos < suspectedUntilNanos, nowNanos);
    var unused = ownPrice(nowNanos);

    if (demand != null) {
      demand.fade(nowNanos);
      if (nowNanos - chargedNanos > ENDS_AFTER_NANOS || (own == null && !budget.isSet())) {
        suspectedUntilNanos = own == null ? suspectedUntilNanos : nowNanos + RELAPSE_NANOS;
        demand = null;
        own = null;
      }
    }
    mayBePriced = isPriced() || nowNanos < heardUntilNanos;
  }

  private double aimNanos() {
    return AIM_OF_CALM * signs.calmNanos() + AIM_OF_BRIEF * briefNanos();
  }

  private long briefNanos() {
    return Allocation.briefWaitNanos(limit.deadlineNanos());
  }
}
