package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.LookupException.Kind;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.lookup.MissRouter;
import io.tailblame.internal.peer.Pooling;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.PageTrace;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.PageKind;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lookups that a page makes together. Hits are answered on the spot. Misses are collected until
 * {@link #send}, so that they leave as one batch for each backend or peer.
 *
 * <p>Deadlines count from when the round began. A value is used only if it stays fresh until the
 * longest deadline of its backends, so a slow sibling cannot carry it past the bound.
 *
 * <p>The page's {@link PageKind} may replace the deadlines, and make some backends optional. Their
 * misses are left out when their time is up, and take no blame.
 *
 * <p>Whoever holds the page makes the lookups and sends the round, once.
 */
public final class Round {
  /** A miss fails this fraction of its deadline early, so that the failure arrives in time. */
  private static final int DEADLINE_MARGIN_DIVISOR = 10;

  private final Scheduler scheduler;
  private final ProcessorGate gate;
  private final PageTrace trace;
  private final PageKind kind;
  final int standing;
  final @Nullable TraceParent traceParent;
  private final long beganNanos;
  final long endsNanos;

  /** How many rounds it stands for in the sample of keys, or 0, as it is for nearly all. */
  final int weight;

  /** Whether its page has had an earlier round. */
  boolean continuesPage;

  private final List<OpenMiss> misses = new ArrayList<>();
  private final @Nullable TakenKeys taken;
  private @Nullable HitSink lastSink;
  private long hitsFreshUntilNanos = Long.MAX_VALUE;
  private long lostNanos;
  private boolean shed;
  private Function<String, LookupException> refusal = LookupException::shed;
  private boolean needsAll;
  private boolean askedTogether;
  private long wokeWhenAskedNanos;
  private volatile long cutOffNanos = Long.MAX_VALUE;
  private volatile long retriedUpToNanos = Long.MIN_VALUE;

  /** The gate's count that it is in while it waits. */
  private @Nullable AtomicInteger atGate;

  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile @Nullable Bill bill;
  private @Nullable Runnable allAnswered;
  private volatile Scheduler.@Nullable Timer timer;

  Round(
      Scheduler scheduler,
      ProcessorGate gate,
      PageTrace trace,
      PageKind kind,
      int standing,
      long beganNanos,
      long longestDeadlineNanos) {
    this.kind = kind;
    this.standing = standing;
    this.scheduler = scheduler;
    this.gate = gate;
    this.trace = trace;
    this.traceParent = trace.traceParent();
    this.beganNanos = beganNanos;
    this.endsNanos = beganNanos + kind.deadlineOr(longestDeadlineNanos);
    this.taken = TakenKeys.of(beganNanos, endsNanos);
    this.weight = trace.reads().weightOf(beganNanos);
  }

  public long beganNanos() {
    return beganNanos;
  }

  /**
   * Takes from the deadline of each later lookup the time that the caller loses before and after
   * the round, as in a queue. A miss with no time left fails at once and is not sought, so a server
   * that is falling behind sheds work.
   */
  public void shortenDeadlines(long lostNanos) {
    this.lostNanos = lostNanos;
  }

  /**
   * Fails the misses that are still open at this instant, since a lookup that is due then cannot be
   * answered before them. Whoever sent the round calls it.
   */
  public void cutOffAt(long instantNanos) {
    cutOffNanos = instantNanos;
    cancelDeadline();
    scheduleDeadline();
  }

  /**
   * Says that all its keys have been asked for by now, as in one request. Its lookups then share
   * one look for a suspend, which takes two readings of the clock.
   */
  public void askedTogether() {
    askedTogether = true;
    wokeWhenAskedNanos = scheduler.wokeNanos();
  }

  /** Makes none of its later lookups optional, for a caller that cannot be told of a thin page. */
  public void needAll() {
    needsAll = true;
  }

  /** Returns whether it may leave out its misses at a backend. */
  public boolean isOptional(Backend backend) {
    return leftOutNanos(backend) != Long.MAX_VALUE;
  }

  /** Has {@link #send} fail all its misses as overloaded, and seek none. */
  public void shed() {
    shed = true;
  }

  public boolean isShed() {
    return shed;
  }

  /**
   * Looks up a key.
   *
   * @return null for a hit, whose value is then in {@code sink}; otherwise the miss to wait for
   */
  public @Nullable Miss lookup(Backend backend, Key key, ValueSink sink) {
    HitSink hit = lastSink;
    if (hit == null || hit.target != sink) {
      hit = new HitSink(sink);
      lastSink = hit;
    }
    if (taken != null) {
      taken.add(backend, key);
    }
    Tier tier = backend.pooled.tierOf(key);
    boolean overlooked =
        Standing.isOverlooked(standing)
            || (tier == Tier.HOME && backend.pooled.overlooksOwnUse(key, standing));
    Reading entry =
        overlooked ? backend.freshness.peek(key, hit) : backend.freshness.read(key, hit);
    // A suspend may have come since the round began.
    long wokeNanos = askedTogether ? wokeWhenAskedNanos : scheduler.wokeNanos();
    long oldestNanos = Math.max(endsNanos - backend.pooled.leaseNanos(beganNanos), wokeNanos);
    if (entry.satisfies(oldestNanos, endsNanos) && hit.deliver(backend.packer, key, tier)) {
      long untilNanos = entry.evidenceNanos() + backend.freshness.leaseNanos(entry);
      hitsFreshUntilNanos = Math.min(hitsFreshUntilNanos, untilNanos);
      count(backend, key, tier, hit.sizeBytes);
      if (weight > 0) {
        sample(backend, key, hit.servedBytes);
      }
      if (!Standing.isMinor(standing)) {
        backend.pooled.refreshes.hit(
            key, entry, entry.neededNanos(oldestNanos, endsNanos), beganNanos);
      }
      return null;
    }
    if (entry.present()) {
      backend.recorder.count(Counter.EXPIRED);
    }
    if (oldestNanos == wokeNanos && backend.settings.feed() == null) {
      // No feed will vouch for a fetch from before a suspend, and a second fetch may be too late.
      oldestNanos = Math.min(wokeNanos, endsNanos - Lease.NANOS + scheduler.sleptNanos());
    }
    long droppedNanos = backend.freshness.droppedLately(key, beganNanos);
    count(backend, key, tier, -1);
    OpenMiss miss =
        miss(
            backend,
            key,
            Math.max(
                droppedNanos, backend.freshness.neededNanos(key, entry, oldestNanos, endsNanos)),
            droppedNanos != Long.MIN_VALUE);
    miss.revivable = entry.renewed() || backend.freshness.disk().mayHold(key);
    miss.newCopy = tier == Tier.COPY && !entry.present();
    return miss;
  }

  /**
   * Looks up a key past every cache: the value reflects each write acknowledged before this call.
   */
  public Miss lookupFresh(Backend backend, Key key) {
    if (Standing.isOverlooked(standing)) {
      trace.unsampledLookup(backend.recorder, backend.pooled.tierOf(key), -1);
    } else {
      backend.recorder.freshLookup();
    }
    OpenMiss miss = miss(backend, key, scheduler.nanos(), true);
    miss.freshRead = true;
    return miss;
  }

  private OpenMiss miss(Backend backend, Key key, long neededNanos, boolean direct) {
    OpenMiss miss = new OpenMiss(this, backend, key, neededNanos, direct);
    misses.add(miss);
    return miss;
  }

  private void count(Backend backend, Key key, Tier tier, int hitSizeBytes) {
    if (Standing.isOverlooked(standing)) {
      trace.unsampledLookup(backend.recorder, tier, hitSizeBytes);
    } else {
      trace.lookup(backend.recorder, key.hash(), tier, hitSizeBytes);
    }
  }

  void sample(Backend backend, Key key, int servedBytes) {
    trace.reads().add(backend.name(), key, weight, servedBytes);
  }

  /** Returns the deadline of its lookups at a backend. */
  public long deadlineNanos(Backend backend) {
    return kind.deadlineOr(backend.settings.deadlineNanos());
  }

  long expiryNanos(Backend backend) {
    return beganNanos - lostNanos + lessMargin(deadlineNanos(backend));
  }

  long leftOutNanos(Backend backend) {
    Long waitNanos = needsAll ? null : kind.optional().get(backend.name());
    return waitNanos == null
        ? Long.MAX_VALUE
        : Math.min(
            beganNanos - lostNanos + Math.min(waitNanos, PageKind.MAX_DEADLINE_NANOS),
            expiryNanos(backend));
  }

  /** Returns how much of a deadline may pass before a lookup must be failed. */
  public static long lessMargin(long deadlineNanos) {
    return deadlineNanos - deadlineNanos / DEADLINE_MARGIN_DIVISOR;
  }

  /**
   * Sends the misses on their way.
   *
   * @param allAnswered runs once, when every miss has ended: inside this call or on another thread
   */
  public void send(Runnable allAnswered) {
    if (misses.isEmpty()) {
      allAnswered.run();
      return;
    }
    countMisses(allAnswered);
    try {
      seek();
    } finally {
      scheduleDeadline();
    }
  }

  /**
   * Is the first half of {@link #send}: its misses will now end by their deadlines, however late
   * {@link #seek} is called. Returns whether it has any.
   */
  public boolean startDeadlines() {
    if (misses.isEmpty()) {
      return false;
    }
    countMisses(() -> {});
    scheduleDeadline();
    return true;
  }

  private void countMisses(Runnable allAnswered) {
    this.allAnswered = allAnswered;
    atGate = shed ? null : gate.enter(Standing.isMinor(standing));
    unanswered.set(misses.size());
    if (Standing.rankOf(standing) == 0) {
      // Only pages of one rank compete by size. Any miss will do, if each backend gets its turn.
      int any = Math.floorMod(Long.hashCode(misses.get(0).key.hash()), misses.size());
      misses.get(any).backend.discount.sawRound(misses.size());
    }
  }

  /** Is the second half of {@link #send}, which may wait for the locks of the pool and backends. */
  public void seek() {
    if (!shed && lacksLink()) {
      shed = true;
      refusal = LookupException::linkIsFull;
    }
    MissRouter router = new MissRouter();
    try {
      for (int i = 0; i < misses.size(); i++) {
        if (!misses.get(i).ended() || misses.get(i).waiting(beganNanos)) {
          route(misses.get(i), router);
        }
      }
    } finally {
      router.run();
    }
  }

  /** A page whose earlier round has been served has more room, so that few end half way. */
  private boolean lacksLink() {
    int rank = Standing.rankOf(standing) + (continuesPage ? 1 : 0);
    for (int i = 0; i < misses.size(); i++) {
      OpenMiss miss = misses.get(i);
      Pooling pool = miss.skipsCaches() ? null : miss.backend.pooled.poolFor(miss.key);
      if (pool != null) {
        return !pool.hasRoomFor(rank);
      }
    }
    return false;
  }

  void route(OpenMiss miss, MissRouter router) {
    if (miss.key.length() > Key.MAX_BYTES) {
      String reason = "the key is over the limit of " + Key.MAX_BYTES + " bytes";
      router.dispatch().fail(miss, new Failure(Failure.Kind.REFUSED, reason));
    } else if (shed || miss.expiresNanos <= beganNanos) {
      router.dispatch().later(() -> miss.fail(refusal.apply(miss.backend.name())));
    } else if (miss.skipsCaches()) {
      miss.stuck = router.direct(miss.backend.pooled, miss);
    } else if (!miss.revivable || !miss.backend.catchUp.hold(miss)) {
      router.viaHome(miss.backend.pooled, miss);
    }
  }

  /**
   * Returns the instant at which the first of the values given so far stops being fresh. Only a
   * caller that was held up, as by a pause, can be too late, or a long round that has just heard of
   * a late drop.
   */
  public long freshUntilNanos() {
    long untilNanos = hitsFreshUntilNanos;
    for (int i = 0; i < misses.size(); i++) {
      OpenMiss miss = misses.get(i);
      untilNanos = miss.ended() ? Math.min(untilNanos, miss.freshUntilNanos) : untilNanos;
    }
    return taken == null ? untilNanos : Math.min(untilNanos, taken.undroppedUntilNanos());
  }

  /**
   * Takes the place of {@link #freshUntilNanos} for an answered round whose reply has yet to leave.
   * It still heeds the drops that arrive, and holds none of the misses.
   */
  public LongSupplier freshUntil() {
    long untilNanos = freshUntilNanos();
    TakenKeys keys = taken;
    return keys == null ? () -> untilNanos : () -> Math.min(untilNanos, keys.undroppedUntilNanos());
  }

  /** Throws a failure of a lookup to {@code backend} if {@link #freshUntilNanos} has passed. */
  public void checkStillFresh(Backend backend) {
    if (scheduler.nanos() > freshUntilNanos()) {
      throw tooLate(backend);
    }
  }

  /** Returns what its fetches would cost. Most rounds never have one. */
  synchronized Bill bill() {
    Bill known = bill;
    if (known == null) {
      known = new Bill(this, scheduler);
      bill = known;
    }
    return known;
  }

  /** Returns whether it is to pay for all its fetches or get none. */
  public boolean hasBill() {
    return bill != null;
  }

  boolean hasOneMiss() {
    return misses.size() == 1;
  }

  void missEnded() {
    Runnable finished = allAnswered;
    if (unanswered.decrementAndGet() == 0 && finished != null) {
      allAnswered = null;
      if (atGate != null) {
        gate.leave(atGate, Standing.isMinor(standing));
      }
      cancelDeadline();
      Tasks.runLogged(finished);
    } else if (bill != null) {
      bill().settleIfKnown();
    }
  }

  /** Returns when the first of its open misses may have to fail, or the largest long if none is. */
  private long firstExpiryNanos() {
    long firstNanos = Long.MAX_VALUE;
    for (int i = 0; i < misses.size(); i++) {
      OpenMiss miss = misses.get(i);
      firstNanos = miss.ended() ? firstNanos : Math.min(firstNanos, failsNanos(miss));
    }
    return firstNanos;
  }

  private long failsNanos(OpenMiss miss) {
    return Math.min(Math.min(miss.expiresNanos, miss.leftOutNanos), cutOffNanos);
  }

  /** Returns when a miss may need a retry at a peer, unless that has been seen to. */
  private long retryNanos(OpenMiss miss) {
    long nanos = miss.overdueNanos();
    return nanos <= retriedUpToNanos || miss.ended() || miss.backend.pooled.pool() == null
        ? Long.MAX_VALUE
        : nanos;
  }

  /** One timer serves all its misses. */
  private void scheduleDeadline() {
    long firstNanos = firstExpiryNanos();
    for (int i = 0; i < misses.size(); i++) {
      firstNanos = Math.min(firstNanos, retryNanos(misses.get(i)));
    }
    if (firstNanos != Long.MAX_VALUE) {
      timer = scheduler.schedule(Math.max(0, firstNanos - scheduler.nanos()), this::deadlineCame);
      if (!waiting()) {
        cancelDeadline();
      }
    }
  }

  private void cancelDeadline() {
    Scheduler.Timer set = timer;
    if (set != null) {
      set.cancel();
    }
  }

  private void deadlineCame() {
    var unused = failOverdue();
    long nowNanos = scheduler.nanos();
    for (OpenMiss miss : misses) {
      if (retryNanos(miss) <= nowNanos) {
        miss.retryIfStuckHere();
      }
    }
    retriedUpToNanos = nowNanos;
    scheduleDeadline();
  }

  /**
   * Fails the misses whose time is up, as its timer does once that gets a core. Any thread may call
   * it, with no lock held.
   *
   * @return when the next is due, or the largest long if it is not {@link #waiting}
   */
  public long failOverdue() {
    if (!waiting()) {
      return Long.MAX_VALUE;
    }
    long nowNanos = scheduler.nanos();
    for (OpenMiss miss : misses) {
      if (failsNanos(miss) > nowNanos || miss.ended()) {
        continue;
      }
      if (miss.isOptional()) {
        miss.leaveOut(
            new LookupException(Kind.DEADLINE, miss.backend.name(), "the page went on without it"));
      } else {
        miss.fail(overdue(miss));
      }
    }
    return firstExpiryNanos();
  }

  private LookupException overdue(OpenMiss miss) {
    if (cutOffNanos < miss.expiresNanos) {
      String reason =
          "no answer within the shorter deadline of a later lookup on this connection; use one"
              + " MGET for a page, and one connection for each page in flight";
      return new LookupException(Kind.DEADLINE, miss.backend.name(), reason);
    }
    if (!miss.stuck) {
      return tooLate(miss.backend);
    }
    String reason =
        "no answer within the deadline: it needed a newer value than the key's fetch in flight"
            + " could give, and a server makes one fetch of a key at a time";
    return new LookupException(Kind.DEADLINE, miss.backend.name(), reason);
  }

  LookupException tooLate(Backend backend) {
    long millis = NANOSECONDS.toMillis(deadlineNanos(backend));
    return new LookupException(
        Kind.DEADLINE, backend.name(), "no answer within the deadline of " + millis + " ms");
  }

  /** Returns whether it has been sent, and some miss has not ended. */
  public boolean waiting() {
    return unanswered.get() > 0;
  }

  /** Returns whether any of its ended misses was left out. */
  boolean isThin() {
    return !kind.optional().isEmpty() && misses.stream().anyMatch(Miss::isLeftOut);
  }

  /** Tells the page's trace what the ended misses waited for, and returns whether any failed. */
  boolean attribute() {
    boolean failed = false;
    OpenMiss longest = null;
    long neededNanos = 0;
    for (int i = 0; i < misses.size(); i++) {
      OpenMiss miss = misses.get(i);
      if (miss.ended() && (longest == null || miss.waitNanos > longest.waitNanos)) {
        longest = miss;
      }
      if (miss.ended() && !miss.isLeftOut()) {
        if (!miss.isOptional()) {
          neededNanos = Math.max(neededNanos, miss.waitNanos);
          trace.waited(miss.backend.recorder, miss.key, miss.waitNanos, miss.onPeer);
        }
        LookupException failure = miss.failure();
        failed |= failure != null;
        if (failure != null && isBackendsFailure(miss, failure)) {
          trace.failedBy(miss.backend.recorder, miss.key, miss.waitNanos, failure);
        } else if (failure != null) {
          trace.failedOtherwise(String.valueOf(failure.getMessage()));
        }
      }
    }
    if (longest != null && longest.waitNanos > neededNanos) {
      trace.waitedForOptional(
          longest.backend.recorder,
          longest.key,
          longest.waitNanos,
          longest.waitNanos - neededNanos);
    }
    trace.endRound();
    return failed;
  }

  /**
   * A lookup that was refused or shed, or that this server left under half its time, is no
   * backend's.
   */
  boolean isBackendsFailure(OpenMiss miss, LookupException failure) {
    if (shed || miss.gaveWay || failure.kind() == Kind.REFUSED) {
      return false;
    }
    long halfNanos = deadlineNanos(miss.backend) / 2;
    return failure.kind() == Kind.BACKEND
        || (lostNanos < halfNanos && cutOffNanos > beganNanos + halfNanos);
  }
}
