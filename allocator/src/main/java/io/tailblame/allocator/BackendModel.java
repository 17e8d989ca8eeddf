package io.tailblame.allocator;

import io.tailblame.attribution.Counter;
import io.tailblame.attribution.Series;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** All that {@link TailBlame} has learned about one backend. */
final class BackendModel implements Memory {
  private static final double FLOOR = Tune.of("floor", 0.02);
  private static final double RECENT_SECONDS = 3;
  private static final double USUAL_SECONDS = 3600;

  /** Blame is remembered for about this many pages of the p99 band, however few a second come. */
  private static final double BLAME_PAGES = 150;

  private static final double CURVE_TURNOVERS = Tune.of("curveTurnovers", 0.5);

  final MissCurve homes = new MissCurve();
  final MissCurve copies = new MissCurve();
  final Speed speed = new Speed();
  final Offences offences = new Offences();
  final Offences surges = new Offences();
  final PoolChoice pool = new PoolChoice();
  final Average lookupsPerSecond = new Average();
  final Average usualLookupsPerSecond = new Average();

  /** Its part of the pages near p99, and those that it would have put there anyway. */
  final Average blame = new Average();

  /** The same, each weighed by how near the p99 was to the goal. */
  final Average urgentBlame = new Average();

  /** The bytes a second that arrive on the mean server. */
  final Average fillPerSecond = new Average();

  /** Past harm, over the fetch ratio of its time to a power. */
  final Average pastHarm = new Average();

  static final double ELASTICITY = Tune.of("elasticity", 3);

  private final Average fetchesPerLookup = new Average();
  private final Average curveMissesPerLookup = new Average();
  double homeBytes;
  double copyBytes;

  void learn(
      BackendObservation backend, Observation fleet, double goalNanos, double turnoverSeconds) {
    double seconds = fleet.seconds();
    double heardSeconds = seconds * fleet.coverage();
    double rate = backend.perSecond(Counter.LOOKUPS);
    double recent = Average.kept(heardSeconds, RECENT_SECONDS);
    lookupsPerSecond.add(rate, heardSeconds, recent);
    usualLookupsPerSecond.add(rate, heardSeconds, Average.kept(heardSeconds, USUAL_SECONDS));
    double filled = backend.perSecond(Counter.FILLED_BYTES) / fleet.serversKnown();
    fillPerSecond.add(filled, heardSeconds, recent);
    homeBytes = Math.max(0, backend.heldBytes() - backend.copyBytes());
    copyBytes = backend.copyBytes();
    speed.learn(backend, seconds, fleet.coverage() > 0.75);
    offences.learn(speed.slowdown(), seconds);
    double surge = lookupsPerSecond.get() / Math.max(1e-9, usualLookupsPerSecond.get());
    surges.learn(surge < 1.15 ? 1 : surge, seconds);
    learnBlame(backend, fleet, goalNanos);
    if (rate > 0) {
      double memorySeconds = Math.max(10, Math.min(600, CURVE_TURNOVERS * turnoverSeconds));
      learnCurves(backend, heardSeconds, Average.kept(heardSeconds, memorySeconds));
      double slow =
          (backend.blocked().perSecondOver(goalNanos)
                  + backend.alsoBlocked().perSecondOver(goalNanos))
              / fleet.pages().perSecond();
      pastHarm.add(
          Harm.ofSlowPages(Math.min(1, slow))
              / Math.pow(Math.max(FLOOR, fetchesPerLookup.get()), ELASTICITY),
          heardSeconds,
          Average.kept(heardSeconds, USUAL_SECONDS));
    }
  }

  /**
   * Returns the fetches for each lookup at a size. The curve gives the shape, and the fetches that
   * are really made give the level, since no store is as good as the curve assumes.
   */
  double fetchesPerLookupAt(double sizeBytes) {
    double real = fetchesPerLookup.get();
    double predicted = curveMissesPerLookup.get();
    double misses = homes.missesAt(sizeBytes);
    return misses < predicted && real < predicted
        ? misses * real / predicted
        : misses + real - predicted;
  }

  private void learnBlame(BackendObservation backend, Observation fleet, double goalNanos) {
    double bandPages = 0.01 * fleet.pages().perSecond() * fleet.seconds() * fleet.coverage();
    double kept = Math.exp(-bandPages / BLAME_PAGES);
    double part = Math.min(1, fleet.blame(backend.blocked()) + fleet.blame(backend.alsoBlocked()));
    double nearness = Math.min(1, fleet.p99Nanos() / goalNanos);
    blame.add(part, bandPages, kept);
    urgentBlame.add(part * nearness, bandPages, kept);
  }

  private void learnCurves(BackendObservation backend, double seconds, double kept) {
    double rate = backend.perSecond(Counter.LOOKUPS);
    double lookups = rate * seconds;
    double copyUses = backend.perSecond(Counter.COPY_LOOKUPS) / rate;
    double peerUses = backend.perSecond(Counter.HOME_LOOKUPS) / rate;
    double homeUses = 1 - copyUses + peerUses;
    homes.learn(
        lookups,
        homeUses,
        backend.get(Series.HOME_USES),
        seconds,
        backend.get(Series.HOME_BYTES),
        kept);
    copies.learn(
        lookups,
        copyUses,
        backend.get(Series.COPY_USES),
        seconds,
        backend.get(Series.COPY_BYTES),
        kept);
    double recent = Average.kept(seconds, RECENT_SECONDS);
    fetchesPerLookup.add(Math.max(0, backend.perSecond(Counter.FETCHES) - backend.perSecond(Counter.REFETCHES)) / rate, lookups, recent);
    curveMissesPerLookup.add(homes.missesAt(homeBytes), lookups, recent);
    pool.learn(backend, seconds, peerUses > 0 ? 1 - homes.incurable() / peerUses : 0, speed);
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    for (Memory part :
        List.of(homes, copies, speed, offences, surges, pool, usualLookupsPerSecond, pastHarm)) {
      part.exchange(exchange);
    }
  }
}
