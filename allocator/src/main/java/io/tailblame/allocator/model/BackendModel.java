package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.KindObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.stats.Series;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that {@code TailBlame} has learned about one backend. */
public final class BackendModel implements Inheritable {
  static final double RECENT_SECONDS = 3;
  static final double FILL_SECONDS = 30;
  static final double USUAL_SECONDS = 3600;

  /** A queue this early is from empty caches, and says nothing of how backends are sized. */
  private static final double COLD_SECONDS = 60;

  /** Traffic within this factor of the usual is noise. */
  private static final double CALM_TRAFFIC = 1.15;

  private static final double IDLE_TRAFFIC = 0.05;

  /** Blame is remembered for about this many pages of the p99 band, however few a second come. */
  private static final double BLAME_PAGES = 150;

  final MissCurve homes = new MissCurve(Series.HOME_USES, Series.HOME_BYTES);
  final MissCurve copies = new MissCurve(Series.COPY_USES, Series.COPY_BYTES);
  final LatencyModel speed = new LatencyModel();
  final SpellHistory slowdowns = new SpellHistory();
  final SpellHistory surges = new SpellHistory();
  final KindsModel kinds = new KindsModel();
  private final Profiler profiler = new Profiler();
  final Average hopNanos = new Average();
  final Average lookupsPerSecond = new Average();
  final UsualTraffic usualLookupsPerSecond = new UsualTraffic();

  /**
   * Its part of the pages near p99, with those that it would have put there anyway, each weighed by
   * how near the p99 was to the goal. Another vital kind that it takes nearer to a breach counts
   * instead.
   */
  final Average urgentBlame = new Average();

  /** The bytes a second that arrive on the mean server. */
  final Average fillPerSecond = new Average();

  /** The change each second in what it holds there. */
  final Average growthPerSecond = new Average();

  /** What the mean server holds. */
  double homeBytes;

  double copyBytes;

  private double skew = 1;
  private boolean outage;

  /** How long it has queued, and how long a guess at its ceiling said that it would. */
  double queuedSeconds;

  double foreseenSeconds;

  /** The part of {@link #fillPerSecond} that is fetched, and not passed on by a peer. */
  private final Average fetchedPerSecond = new Average();

  private final SharedCacheEstimate shared = new SharedCacheEstimate();
  private final MoreSpaceEstimate moreSpace = new MoreSpaceEstimate();
  private final Average fetchRatio = new Average();

  /** The part of {@link #fetchRatio} that refreshes entries while they still hit. */
  final Average refreshRatio = new Average();

  /** The part of its lookups that are fresh reads. The curves leave them out. */
  private final Average freshPart = new Average();

  private final Average freshRatio = new Average();
  private final Average curveRatio = new Average();

  /** Takes an observation, and whether servers were holding its fetches to a budget. */
  void learn(
      String name,
      BackendObservation backend,
      boolean paced,
      OwnDelay ownDelay,
      Observation fleet,
      double goalNanos,
      PageKinds listed,
      double turnoverSeconds) {
    double seconds = fleet.seconds();
    double heardSeconds = seconds * fleet.coverage();
    BackendObservation wanted = backend.lessOverlooked();
    double rate = wanted.perSecond(Counter.LOOKUPS);
    double recent = Average.kept(heardSeconds, RECENT_SECONDS);
    lookupsPerSecond.add(rate, heardSeconds, recent);
    usualLookupsPerSecond.add(rate, lookupsPerSecond.get(), heardSeconds);
    fillPerSecond.add(fleet.fillPerSecond(backend), heardSeconds, recent);
    fetchedPerSecond.add(
        fleet.fillPerSecond(backend) * backend.fetchedPart(),
        heardSeconds,
        Average.kept(heardSeconds, FILL_SECONDS));
    growthPerSecond.add(
        (backend.heldBytes() - homeBytes - copyBytes) / seconds, heardSeconds, recent);
    homeBytes = Math.max(0, backend.heldBytes() - backend.copyBytes());
    copyBytes = backend.copyBytes();
    skew = backend.skew(fleet.capacityBytes());

    speed.learn(backend, seconds, fleet.isMostlyHeard(), paced, ownDelay);
    profiler.learnOfAnswers(backend.answeredFetches(), seconds, speed.provenPerSecond());
    slowdowns.learn(speed.slowdown(), seconds);
    double surge = lookupsPerSecond.get() / usualLookupsPerSecond.get();
    surges.learn(surge > CALM_TRAFFIC ? surge : 1, seconds);
    double kept = Average.kept(seconds, SpellHistory.MEMORY_SECONDS);
    boolean overloaded = speed.isQueueing() && slowdowns.watchedSeconds() > COLD_SECONDS;
    queuedSeconds = queuedSeconds * kept + (overloaded ? seconds : 0);
    foreseenSeconds *= kept;

    // Space cures a failure only if a queue caused it. In an outage, misses say nothing of space.
    boolean failuresCount = (paced && backend.fetchLatency().perSecond() > 0) || speed.isQueueing();
    boolean down = backend.perSecond(Counter.FETCH_FAILURES) > backend.fetchLatency().perSecond();
    outage = down && !failuresCount;
    if (rate > 0 && (!outage || homes.isBlank())) {
      learnCurves(wanted, paced, heardSeconds, Math.max(10, Math.min(600, turnoverSeconds / 2)));
      learnOfMoreSpace(fleet, avoidableFetches(wanted, paced) / rate, rate, heardSeconds);
      profiler.learn(backend, heardSeconds);
    } else {
      homes.fitIfInherited(backend);
      copies.fitIfInherited(backend);
    }
    kinds.learn(name, backend.cachedLookupsPerSecond(), fleet, listed);
    learnBlame(
        backend,
        failuresCount,
        fleet,
        goalNanos,
        blameOfOtherKinds(name, failuresCount, fleet, listed));
  }

  /**
   * Returns the fetches for each lookup at a size. The curve gives the shape, and the fetches that
   * are really made give the level, since no store is exactly what the curve assumes.
   */
  public double fetchRatioAt(double sizeBytes) {
    double real = fetchRatio.get();
    double predicted = curveRatio.get();
    double misses = homes.missesAt(sizeBytes);
    boolean mightGoNegative = misses < predicted && real < predicted;
    return mightGoNegative ? misses * real / predicted : misses + real - predicted;
  }

  /** Returns the part of {@link #fetchRatioAt} that is for fresh reads, at any size. */
  public double freshRatio() {
    return freshRatio.get();
  }

  /** Returns the part of its lookups that a cache may answer, which is never quite 0. */
  double cachedPart() {
    return Math.max(1e-6, 1 - freshPart.get());
  }

  /** Returns false if only minor pages need it, and the other kinds can do without it. */
  boolean isVital() {
    return kinds.claims().isEmpty() || kinds.claims().stream().anyMatch(Claim::isVital);
  }

  /** Returns whether all that it would hand on, and all that it says of the present, is finite. */
  boolean isSound() {
    return Arrays.stream(numbers()).allMatch(Inheritable::isSound)
        && Double.isFinite(
            fetchRatioAt(0)
                + copies.missesAt(0)
                + sharedFetchRatio()
                + speed.slowdown()
                + urgentBlame()
                + hopNanos()
                + fillPerSecond());
  }

  /** Returns the fetches for each lookup if all backends shared one cache. */
  double sharedFetchRatio() {
    return shared.fetchRatio();
  }

  /** Returns the same less those that expiry causes, or null if no server has measured it. */
  public @Nullable Double measuredSharedFetchRatio() {
    return shared.isMeasured() ? shared.fetchRatioLessExpiry() : null;
  }

  /**
   * Returns false if it is down or idle, or has answered too little for its misses to be priced.
   */
  public boolean canBePriced() {
    return !outage
        && lookupsPerSecond.get() > IDLE_TRAFFIC * usualLookupsPerSecond.get()
        && speed.usualNanos() > 0
        && !fetchRatio.isEmpty();
  }

  /** Returns what sizing a fleet needs of it, or null until it has been watched for long enough. */
  public @Nullable Profile profile() {
    return profiler.profile(this);
  }

  public MoreSpaceEstimate moreSpace() {
    return moreSpace;
  }

  public MissCurve homes() {
    return homes;
  }

  public MissCurve copies() {
    return copies;
  }

  public LatencyModel speed() {
    return speed;
  }

  public double homeBytes() {
    return homeBytes;
  }

  public double copyBytes() {
    return copyBytes;
  }

  /** See {@link BackendObservation#skew}. */
  public double skew() {
    return skew;
  }

  public double slowSpells() {
    return slowdowns.count();
  }

  public double lookupsPerSecond() {
    return lookupsPerSecond.get();
  }

  public double urgentBlame() {
    return urgentBlame.get();
  }

  public double fillPerSecond() {
    return fillPerSecond.get();
  }

  public double growthPerSecond() {
    return growthPerSecond.get();
  }

  public double hopNanos() {
    return hopNanos.get();
  }

  /** Returns how long its fetches would take to replace what it holds, up to an hour. */
  double refillSeconds() {
    return Math.min(USUAL_SECONDS, homeBytes / (fetchedPerSecond.get() + 1));
  }

  /** Puts on record that a guessed ceiling predicts this much queueing. */
  public void foresee(double queuedSeconds) {
    foreseenSeconds += queuedSeconds;
  }

  private void learnCurves(
      BackendObservation backend, boolean paced, double seconds, double memorySeconds) {
    double rate = backend.perSecond(Counter.LOOKUPS);
    double copyUses = backend.perSecond(Counter.COPY_LOOKUPS);
    double peerUses = backend.perSecond(Counter.HOME_LOOKUPS);
    double kept = Average.kept(seconds, memorySeconds);
    homes.learn(backend, backend.cachedLookupsPerSecond() - copyUses + peerUses, seconds, kept);
    copies.learn(backend, copyUses, seconds, kept);

    // Refetches stop when the backend is busy, so they are no part of its load when that matters.
    double fetches = backend.perSecond(Counter.FETCHES) - backend.perSecond(Counter.REFETCHES);
    fetches += paced ? backend.heldBackPerSecond() : 0;
    double recent = Average.kept(seconds, RECENT_SECONDS);
    fetchRatio.add(Math.max(0, fetches) / rate, rate * seconds, recent);
    double refreshes = backend.perSecond(Counter.REFRESHES) - backend.perSecond(Counter.REFETCHES);
    refreshRatio.add(Math.max(0, refreshes) / rate, rate * seconds, recent);
    double fresh = backend.perSecond(Counter.FRESH_LOOKUPS);
    freshPart.add(fresh / rate, rate * seconds, recent);
    // Fresh reads may share a fetch, and a lookup that follows a drop has that cause too.
    freshRatio.add(
        Math.min(fresh, backend.perSecond(Counter.FRESH_READ_FETCHES)) / rate,
        rate * seconds,
        recent);
    shared.learn(backend, Math.max(0, fetches), seconds, memorySeconds);
    curveRatio.add(homes.missesAt(homeBytes), rate * seconds, recent);
    double hops = backend.perSecond(Counter.HOPS);
    if (hops > 0) {
      hopNanos.add(1000 * backend.perSecond(Counter.HOP_MICROS) / hops, hops * seconds, kept);
    }
  }

  /**
   * The margin in a forecast makes keys that only just fit seem short of space, so the saving is at
   * most what the bare curve can cure. Idle space is its for the taking, so more would not help a
   * cache that is still filling.
   */
  private void learnOfMoreSpace(
      Observation fleet, double avoidableRatio, double rate, double seconds) {
    double now = fetchRatioAt(homeBytes);
    double saved = now - fetchRatioAt(2 * homeBytes + 0.01 * fleet.capacityBytes());
    double curable = homes.curableAt(homeBytes + fleet.idleBytes());
    moreSpace.learn(
        now, avoidableRatio, Math.max(0, Math.min(saved, curable)), rate * seconds, seconds);
    moreSpace.learnOfKeys(homes.unseen(), homes.seenBytes(), homeBytes + fleet.idleBytes());
  }

  /** Returns the fetches a second that were wanted, less those that no space would have spared. */
  private static double avoidableFetches(BackendObservation backend, boolean paced) {
    double wanted = backend.perSecond(Counter.FETCHES) + (paced ? backend.heldBackPerSecond() : 0);
    double unavoidable =
        Stream.of(FetchCause.values())
            .filter(cause -> cause != FetchCause.EVICTION && cause != FetchCause.FIRST_SIGHTING)
            .mapToDouble(cause -> backend.perSecond(cause.counter()))
            .sum();
    return Math.max(0, wanted - unavoidable);
  }

  /** Returns how near it takes any other vital kind to a breach, where 1 is a breach. */
  private double blameOfOtherKinds(
      String name, boolean failuresCount, Observation fleet, PageKinds listed) {
    double most = 0;
    for (PageKind kind : listed.otherVital()) {
      KindObservation seen = fleet.kind(kind.name());
      double slow = seen.slowPerSecond(name) - (failuresCount ? 0 : seen.failedPerSecond(name));
      double nearness = slow > 0 ? Math.min(1, slow / (0.01 * seen.pages().perSecond())) : 0;
      most = Math.max(most, nearness * kinds.presenceOf(kind).ofGoal());
    }
    return most;
  }

  private void learnBlame(
      BackendObservation backend,
      boolean failuresCount,
      Observation fleet,
      double goalNanos,
      double ofOtherKinds) {
    double seconds = fleet.seconds() * fleet.coverage();
    double pagesPerSecond = fleet.pages().perSecond();
    Latencies blocked = failuresCount ? backend.blocked() : backend.blocked().served();
    Latencies alsoBlocked = failuresCount ? backend.alsoBlocked() : backend.alsoBlocked().served();

    double bandPages = 0.01 * pagesPerSecond * seconds;
    double kept = Math.exp(-bandPages / BLAME_PAGES);
    double part = Math.min(1, fleet.blame(blocked) + fleet.blame(alsoBlocked));
    double ofMainKind = part * Math.min(1, fleet.p99Nanos() / goalNanos);
    urgentBlame.add(Math.max(ofMainKind, ofOtherKinds), bandPages, kept);
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    List.of(homes, copies, speed, slowdowns, surges, usualLookupsPerSecond)
        .forEach(part -> part.exchange(exchange));
    queuedSeconds = exchange.applyAsDouble(queuedSeconds);
    foreseenSeconds = exchange.applyAsDouble(foreseenSeconds);
  }
}
