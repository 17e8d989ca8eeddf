package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.internal.stats.Support;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What can be told of a backend from the latency of its fetches: how fast it is when well, how much
 * slower it is now, and how much it can serve before it queues.
 *
 * <p>A slowdown stretches every latency, while a queue adds the same wait to all of them. So the
 * ratio of the 10th to the 90th percentile tells the two apart. A backend that serves x fetches a
 * second at s times its usual latency, with no queue, has proved that it could serve x·s when well.
 * Once it does queue, what it had proved is taken as its ceiling, and its slowdown is read from how
 * far its throughput falls short of that.
 */
public final class LatencyModel implements Inheritable {
  private static final double ENOUGH_FETCHES = 60;
  private static final double FEWEST_FETCHES = 8;
  private static final double LONGEST_WINDOW_SECONDS = 5;

  /** A median within this factor of the usual one is noise. */
  private static final double CALM = 1.25;

  /** How far the spread may stray from the usual one, beyond sampling noise, with no queue. */
  private static final double SHAPE_TOLERANCE = 0.2;

  private static final double FAILING = 0.01;

  /** A queue that grows or drains can pass for a slowdown, but not this many windows in a row. */
  private static final int STEADY_WINDOWS = 3;

  /** Until it has been steady for this long, the proof only creeps up, by the factor below. */
  private static final int SETTLED_WINDOWS = 8;

  private static final double CREEP = 1.1;

  /** Until it is outvoted, the usual latency falls quickly and drifts only slowly up. */
  private static final double FAST_MEMORY_SECONDS = 2;

  private static final double CALM_MEMORY_SECONDS = 60;
  private static final double SLOW_MEMORY_SECONDS = 4 * 3600;
  private static final double PROOF_MEMORY_SECONDS = 7 * 24 * 3600;

  /** The 90th percentile of a normal distribution. */
  private static final double Z90 = 1.2816;

  /** Latencies are counted in buckets, so none can be seen to spread less. */
  private static final double LEAST_SPREAD = 0.1;

  private final Support support = new Support();

  private Baseline well = new Baseline();

  /**
   * What was believed before the answers turned quick, until they have been quick for as long as
   * that stood. A crawler's absent keys pass sooner, and a cold start's queue is soon outlasted.
   */
  private @Nullable Baseline former;

  private final Average servedWhileQueueing = new Average();

  private double slowdown = 1;
  private boolean queueing;
  private long queuedWindows;

  /** The windows in a row in which servers held its fetches back, or had a price for them. */
  private long heldWindows;

  private boolean priced;

  private double lastStretch = 1;
  private long steadyWindows;
  private long windowsSinceQueue;

  private double[] window = Latencies.empty();
  private double windowSeconds;
  private double windowFailures;
  private double windowHeldBack;

  /**
   * Takes an observation. Throughput is believed only if {@code wholeFleet} was heard. Fetches that
   * were held back while it was {@code paced} count as its queue.
   */
  public void learn(BackendObservation backend, double seconds, boolean wholeFleet, boolean paced) {
    learn(backend, seconds, wholeFleet, paced, OwnDelay.NONE);
  }

  /** Does the same, but reads no slowdown, queue or ceiling into latency that may be our own. */
  void learn(
      BackendObservation backend, double seconds, boolean wholeFleet, boolean paced, OwnDelay own) {
    priced = backend.isPriced();
    windowHeldBack += paced ? backend.heldBackPerSecond() * seconds : 0;
    backend.fetchLatency().addTo(window, seconds);
    windowFailures += backend.shedFetchesPerSecond() * seconds;
    windowSeconds += seconds;
    var fetches = new Latencies(window);
    double count = fetches.perSecond();
    if (count < ENOUGH_FETCHES && windowSeconds < LONGEST_WINDOW_SECONDS) {
      return;
    }
    if (count >= FEWEST_FETCHES) {
      judge(fetches, wholeFleet, own);
    } else if (windowSeconds < CALM_MEMORY_SECONDS) {
      return;
    } else {
      // With next to no fetches, there is no telling that a spell has ended.
      slowdown = 1;
      queueing = false;
    }
    window = Latencies.empty();
    windowSeconds = 0;
    windowFailures = 0;
    windowHeldBack = 0;
  }

  /** Returns what a backend's latest fetches say of the fleet's own delay, if there are enough. */
  Optional<OwnDelay> ownDelayShownBy(Latencies fetches, double seconds) {
    double median = fetches.quantileNanos(0.5);
    return fetches.perSecond() * seconds < FEWEST_FETCHES
        ? Optional.empty()
        : Optional.of(new OwnDelay(median, median - CALM * well.usualNanos));
  }

  /** Returns its median latency when well, or 0 before enough fetches. */
  public double usualNanos() {
    return well.usualNanos;
  }

  /** Returns how many times its usual time it takes to serve a fetch now, queueing aside. */
  public double slowdown() {
    return slowdown;
  }

  public boolean isQueueing() {
    return queueing;
  }

  /** Returns the spread of these latencies over its usual one. A queue or a delay lowers it. */
  public double relativeSpread(Latencies fetches) {
    return spread(fetches) / Math.max(LEAST_SPREAD, well.usualSpread);
  }

  private static double spread(Latencies fetches) {
    return Math.log(fetches.quantileNanos(0.9) / fetches.quantileNanos(0.1));
  }

  /** Returns the most fetches a second that it is known to manage when well. */
  public double provenPerSecond() {
    return well.provenPerSecond;
  }

  /** Returns whether it has queued at about {@link #provenPerSecond}, so can do no more. */
  public boolean hasKnownCeiling() {
    return well.queuedAtPerSecond * CALM > well.provenPerSecond;
  }

  /**
   * Returns whether its queues have come while it served far less than it had proved, and so was
   * slow. Such a queue shows what it can bear in a spell, but not what it can bear when well.
   */
  boolean hasQueuedOnlyWhenSlow() {
    return !queuedAtColdStart()
        && !servedWhileQueueing.isEmpty()
        && CALM * servedWhileQueueing.get() < well.provenPerSecond;
  }

  /** Returns the part of its fetches that take longer than this when well, by a log-normal fit. */
  double partOver(double nanos) {
    if (well.usualNanos == 0) {
      return 0;
    }
    double z =
        Math.log(nanos / well.usualNanos) * 2 * Z90 / Math.max(LEAST_SPREAD, well.usualSpread);
    return 1 / (1 + Math.exp(1.5976 * z + 0.070566 * z * z * z));
  }

  private void judge(Latencies fetches, boolean wholeFleet, OwnDelay own) {
    double count = fetches.perSecond();
    double median = fetches.quantileNanos(0.5);
    double spread = spread(fetches);
    double calm = CALM * Math.exp(well.usualSpread / Math.sqrt(count));
    reviewFormer(count, median, calm);
    reviewUsual(count, median, spread, calm);
    double stretch = median / well.usualNanos;
    if (stretch > calm && own.explains(median - well.usualNanos)) {
      slowdown = 1;
      queueing = false;
      queuedWindows = 0;
      steadyWindows = 0;
      return;
    }
    boolean looksQueued = judgeShape(count, stretch, spread);
    queueing = looksQueued && stretch > CALM * calm;
    windowsSinceQueue = queueing ? 0 : windowsSinceQueue + 1;
    queuedWindows = queueing ? queuedWindows + 1 : 0;
    heldWindows = priced || windowHeldBack > FAILING * count ? heldWindows + 1 : 0;
    double perSecond = count / windowSeconds;
    well.provenPerSecond *= Average.kept(windowSeconds, PROOF_MEMORY_SECONDS);
    if (wholeFleet) {
      prove(perSecond, Math.min(stretch, lastStretch), own.backendsPartOf(median));
    }
    lastStretch = stretch;
    if (queueing) {
      slowdown = Math.max(1, Math.min(stretch, well.provenPerSecond / perSecond));
      return;
    }
    slowdown = stretch < calm ? 1 : stretch;
    double memory = stretch < calm ? CALM_MEMORY_SECONDS : SLOW_MEMORY_SECONDS;
    double news =
        1 - Average.kept(windowSeconds, stretch * calm < 1 ? FAST_MEMORY_SECONDS : memory);
    well.usualNanos *= Math.pow(stretch, news);
    well.usualSpread += (spread - well.usualSpread) * news;
  }

  /** Sets the baseline aside when answers turn quick, and goes back to it if that passes. */
  private void reviewFormer(double count, double median, double calm) {
    if (well.standingSeconds == 0 && well.usualNanos > 0) {
      well.standingSeconds = CALM_MEMORY_SECONDS; // It was inherited.
    }
    if (former != null && median * calm >= former.usualNanos && !isFailing(count)) {
      well = former;
      former = null;
      support.reset(0, 0);
    }
    if (former != null) {
      former.standingSeconds -= windowSeconds;
      former = former.standingSeconds > 0 ? former : null;
    }
    if (median * calm < well.usualNanos) {
      if (former == null || former.standingSeconds < well.standingSeconds) {
        former = well.copy();
      }
      well.standingSeconds = 0;
    }
    well.standingSeconds =
        well.standingSeconds * Average.kept(windowSeconds, SLOW_MEMORY_SECONDS) + windowSeconds;
  }

  /** Starts the usual latency afresh if this window is far quicker, or outvotes it. */
  private void reviewUsual(double count, double median, double spread, double calm) {
    support.presume(count / windowSeconds);
    if (well.usualNanos == 0 || median * calm * calm < well.usualNanos) {
      takeAsUsual(count, median, spread);
    } else if (median < calm * well.usualNanos) {
      support.agree(count, windowSeconds);
    } else if (!isFailing(count) && support.isOutvotedBy(count, windowSeconds)) {
      takeAsUsual(count, median, spread);
      // The queues and slowdowns behind these were judged against the wrong latency.
      well.provenPerSecond = 0;
      well.queuedAtPerSecond = 0;
    }
  }

  private void takeAsUsual(double count, double median, double spread) {
    well.usualNanos = median;
    well.usualSpread = spread;
    support.reset(count, windowSeconds);
  }

  private boolean isFailing(double count) {
    return windowFailures + windowHeldBack > FAILING * count;
  }

  /** Counts the windows in a row that look alike, and returns whether this one looks queued. */
  private boolean judgeShape(double count, double stretch, double spread) {
    boolean failing = isFailing(count);
    double tolerance = Math.max(0.25, well.usualSpread * (SHAPE_TOLERANCE + 2 / Math.sqrt(count)));
    boolean sameShape = !failing && Math.abs(spread - well.usualSpread) < tolerance;
    boolean sameSpeed = stretch < lastStretch * CALM && lastStretch < stretch * CALM;
    steadyWindows = sameShape ? (sameSpeed ? steadyWindows + 1 : 1) : 0;
    boolean bunched = !sameShape && (failing || spread < well.usualSpread);
    return bunched || (queueing && steadyWindows < STEADY_WINDOWS && stretch > CALM * slowdown);
  }

  private void prove(double perSecond, double stretch, double medianNanos) {
    double proof = perSecond * stretch;
    if (steadyWindows < SETTLED_WINDOWS) {
      boolean mayCreep = steadyWindows >= STEADY_WINDOWS && windowsSinceQueue > SETTLED_WINDOWS;
      proof = mayCreep ? Math.min(proof, CREEP * well.provenPerSecond) : 0;
    }
    if (Math.max(perSecond, proof) > well.provenPerSecond) {
      well.provenPerSecond = Math.max(perSecond, proof);
      well.provenAtNanos = perSecond > proof ? medianNanos : 0;
    }
    if (queuedWindows > 1) {
      servedWhileQueueing.add(perSecond, windowSeconds, 1);
    }
    // Servers that hold fetches back keep the queue too short to see, but that shows a ceiling too.
    boolean heldAtItsProof = heldWindows > 1 && CALM * perSecond > well.provenPerSecond;
    if (queuedWindows > 1 || queuedAtColdStart() || heldAtItsProof) {
      well.queuedAtPerSecond = well.provenPerSecond;
    }
  }

  /** Returns whether its proof comes from a queue, before the usual latency was known. */
  private boolean queuedAtColdStart() {
    return well.provenAtNanos > 4 * well.usualNanos;
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    (former == null ? well : former).exchange(exchange);
  }
}
