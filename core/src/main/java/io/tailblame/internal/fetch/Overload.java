package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a backend's fetches have a price, and how much. A page pays for all its fetches or gets
 * none, and a usual page has 1 to spend. Guarded by its {@link Fetcher}.
 *
 * <pre>
 * the overload is found by     when                                       the price follows
 * this server, in a moment     its own extra fetches have made a queue    the wait: {@link QueuePrice}
 * this server, in a deadline   lookups fail for want of a connection      the wait for one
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

  /** So many lookups must fail unsent before a limit has a price. */
  private static final int SEVERAL = 3;

  private static final double ONE_FETCH_PASSES = 0.9;

  /** A price under this is not worth a round trip. */
  private static final double FREE = 1 / 64.0;

  private final BackendLimit limit;
  private final Budget budget;
  private final LongSupplier lateNanos;
  private final FetchWaits waits = new FetchWaits();
  final Baseline baseline = new Baseline();
  private final QueueSigns signs = new QueueSigns(baseline);

  /** The kinds of page that are not minor. */
  private List<PageKind> vital = List.of();

  private boolean pacing = true;
  private long suspectedUntilNanos = Long.MIN_VALUE;
  private long heardUntilNanos = Long.MIN_VALUE;

  /** It is there while fetches have a price. */
  private @Nullable KeyDemand demand;

  /** It is there while that price follows the wait. */
  private @Nullable QueuePrice own;

  /** The fetches that wait in this server for room. */
  private int heldBack;

  /** The lookups that have failed while they waited so, in the present spell. */
  private int heldInVain;

  /** When values last began to come again, after a whole deadline with none. */
  private long resumedNanos = Long.MIN_VALUE;

  private long beganNanos;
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

  /** Returns whether a longer wait may be a queue. */
  boolean isSuspected(long nowNanos) {
    return isPriced() || nowNanos < suspectedUntilNanos || heldBack > 0 || signs.isClimbing();
  }

  /** Takes a peer's word that the backend has a queue. */
  void suspect(long nowNanos) {
    suspectedUntilNanos = Math.max(suspectedUntilNanos, nowNanos + SUSPECTED_NANOS);
    heardUntilNanos = nowNanos + ENDS_AFTER_NANOS;
    mayBePriced = true;
  }

  void setKinds(PageKinds kinds) {
    vital = kinds.all().stream().filter(kind -> kinds.rankOf(kind) >= 0).toList();
  }

  /** Says whether the server may find overloads for itself. */
  void pace(boolean allowed) {
    pacing = allowed;
    own = allowed ? own : null;
  }

  /** Notes a burst, which may be empty, and how many fetches it leaves waiting in this server. */
  void sent(List<Flight> burst, int stillWaiting, long nowNanos) {
    heldBack = stillWaiting;
    if (burst.isEmpty()) {
      return;
    }
    burst.forEach(flight -> flight.isTimed = false);
    Flight first = burst.get(0);
    // A fetch that has waited for a connection follows the rest of its own burst.
    first.isTimed = first.isInMinorWindow || nowNanos - first.queuedNanos < LATE_NANOS;
    waits.sent(nowNanos);
    signs.sent(burst.size(), nowNanos);
    if (own != null) {
      own.sent(nowNanos);
    }
  }

  void ended(Flight flight) {
    waits.ended(flight.sentNanos);
  }

  /** Takes a value, and whether minor pages may be why it was slow. */
  void answered(Flight flight, boolean hasMinors, boolean entriesWereLost, long nowNanos) {
    long tookNanos = nowNanos - flight.sentNanos;
    var unused = ownPrice(nowNanos);
    ended(flight);
    if (nowNanos - waits.lastValueNanos() > limit.deadlineNanos()) {
      resumedNanos = nowNanos;
    }
    waits.answered(tookNanos, nowNanos);
    if (flight.isTimed) {
      signs.answered(tookNanos, nowNanos);
      boolean suspected = isSuspected(nowNanos) || (hasMinors && baseline.isSettled());
      baseline.answered((double) tookNanos, suspected, nowNanos);
    }
    if (own != null) {
      own.answered(baseline.meanNanos(), baseline.calmNanos(), aimNanos(), nowNanos);
    } else if (tookNanos > briefNanos() && signs.showQueue(entriesWereLost, nowNanos)) {
      beginIfUnbearable(nowNanos);
    }
  }

  /**
   * Notes a lookup that has failed unsent. With no budget, it counts only while values come, and
   * not if it waited through an outage.
   */
  void heldBackInVain(Flight flight, long nowNanos) {
    boolean isFull =
        pacing
            && nowNanos - waits.lastValueNanos() < limit.deadlineNanos() / 2
            && flight.queuedNanos >= resumedNanos;
    if ((budget.isSet() || isFull) && ++heldInVain >= SEVERAL) {
      begin(nowNanos);
      if (signs.showExtraFetches(nowNanos)) {
        beginIfUnbearable(nowNanos);
      }
    }
  }

  private void beginIfUnbearable(long nowNanos) {
    double bearableNanos = BEARABLE_AIMS * aimNanos();
    if (pacing
        && lateNanos.getAsLong() < LATE_NANOS
        && own == null
        && !baseline.mayHaveLeapt()
        && !budget.isSet()
        && waits.seenNanos(nowNanos) > bearableNanos
        && waits.expectedNanos(limit.inFlight(), aimNanos(), nowNanos) > bearableNanos) {
      own = new QueuePrice(waits, signs.usualPerSecond(), signs.extraAt(nowNanos), nowNanos);
      begin(nowNanos);
    }
  }

  private void begin(long nowNanos) {
    if (demand == null) {
      demand = new KeyDemand(nowNanos);
      beganNanos = nowNanos;
    }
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
    double price = Math.max(ownPrice(nowNanos), limitsPrice(nowNanos));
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

  /** Under a budget, it follows the slack. Otherwise it follows the wait for a connection. */
  private double limitsPrice(long nowNanos) {
    if (budget.isSet()) {
      return budget.price(limit.inFlight());
    }
    double ahead = Math.max(0, heldBack - limit.keysOfFullBatches());
    double price = ahead * waits.gapNanos() / briefNanos();
    // New fetches pass the backlog from before the price, which lasts for up to a deadline.
    return nowNanos - beganNanos < limit.deadlineNanos()
        ? Math.min(price, ONE_FETCH_PASSES)
        : price;
  }

  private double ownPrice(long nowNanos) {
    QueuePrice current = own;
    if (current == null) {
      return 0;
    }
    double calmNanos = baseline.calmNanos() + baseline.jitterNanos();
    double price = current.at(limit.inFlight(), calmNanos, aimNanos(), nowNanos);
    if (!current.isSpent(aimNanos(), nowNanos)) {
      return price;
    }
    own = null;
    suspectedUntilNanos = Long.MIN_VALUE;
    signs.startAfresh(/* wasVain= */ baseline.meanNanos() > aimNanos());
    return 0;
  }

  void tick(boolean ailing, long nowNanos) {
    signs.tick(ailing || isPriced() || budget.isSet() || nowNanos < suspectedUntilNanos, nowNanos);
    var unused = ownPrice(nowNanos);
    boolean isLimited = budget.isSet() || (pacing && !ailing && (heldBack > 0 || isPriced()));
    heldInVain = isLimited ? heldInVain : 0;
    if (demand != null) {
      demand.fade(nowNanos);
      if (nowNanos - chargedNanos > ENDS_AFTER_NANOS || (own == null && heldInVain == 0)) {
        suspectedUntilNanos = own == null ? suspectedUntilNanos : nowNanos + RELAPSE_NANOS;
        demand = null;
        heldInVain = 0;
        own = null;
      }
    }
    mayBePriced = isPriced() || nowNanos < heardUntilNanos;
  }

  private double aimNanos() {
    return AIM_OF_CALM * baseline.calmNanos() + AIM_OF_BRIEF * briefNanos();
  }

  /** Returns a wait that no page would mind. Kinds with long goals can bear a longer one. */
  long briefNanos() {
    long deadlineNanos = limit.deadlineNanos();
    long nanos = Long.MAX_VALUE;
    for (int i = 0; i < vital.size(); i++) {
      PageKind kind = vital.get(i);
      nanos = Math.min(nanos, Math.min(kind.goalNanos() / 3, kind.deadlineOr(deadlineNanos) / 10));
    }
    return Math.max(Allocation.briefWaitNanos(deadlineNanos), vital.isEmpty() ? 0 : nanos);
  }
}
